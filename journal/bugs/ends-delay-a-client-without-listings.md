# Occasional ends keep the names of a client without listings missing (open)

- **Found by** an independent model tester of the core. de8415a does not have it.
- **How it showed:** A client that serves one announce request ended a name every 700 ms. Its other names were still missing 40 s after an outage of 6 s.
- **Cause:** Only 1 s without an end showed that the backlog had arrived.
- **Failed attempt:** The wait also ended after 1 s in which each review found the data delivered and less than a packet of announcements. The names returned after 1.7 s, except with larger batches, loss or congestion. It was undone because [ended names reappeared](queued-ends-count-as-current.md), which is worse than a late start.
- **Rejected:** Delivery reports alone, which [revived publications](listing-revives-replaced-publication.md).
- **Tests:** `TestUnlistedNameReturnsInTimeBesideDeliveredEnds` and `TestUnlistedNameReturnsInTimeBesideBurstsOfEnds` are expected failures.
