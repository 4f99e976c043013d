# The leases of a silent publisher delayed other ends in `Watch`

- **Found by** a model tester.
- **How it showed:** A publisher of 40,000 names has an outage of 1.9 s. Another publisher's end then took 5.5 to 5.8 s to a `Watch` at 1 Mbit/s, and 0.27 s to a plain subscriber.
- **Cause:** Each report listed all names of the silent publisher, 18 bytes each, in one write.
- **Fix:** While the evidence for over 1,024 such names is fresh, the origin's lease takes their age and none is listed. From 3 s on they are listed, 1,024 per output, behind the ends and between the starts. Each is judged when its turn comes, so the list stops once the publisher returns or ends.
- **Failed:** The list in parts was not enough alone. On a link that had just become slow, the congestion window took all parts at once, and an end waited for over 3 s.
- **Test:** `TestOutageOfALargePublisherDelaysNoOtherEventInWatch`.
- **Cost:** During such an outage the other names of that origin have leases of up to 3 s in `Watch`. If the watcher's relay fails just then, they can restart.
