# One starved host delayed the starts of all others

- **Found by** a run of `uneven-storm` on eight hosts, one of which had 16 busy loops.
- **How it showed:** Starts whose origin and observer were both on other hosts had a p99 of 2.7 s, and clean ends 0.4 s.
- **Cause:** Every relay sees the old stamps of a starved origin, and paused by its own lateness. On a mostly idle virtual machine that lateness is stolen time, and the pause helps nobody.
  This was shown with signals on one host, and not on those hosts: 36 relays were stopped for a quarter of the time, and an eighth of them for 90%.
- **Fix:** A relay pauses for another one only while its processors are saturated. In that run the p99 of the starts fell from 5,831 to 1,014 ms, beside 824 ms for clean ends.
- **Test:** `TestLateRelaySlowsBulkWorkBesideAStarvedPeer`, `TestSaturationConcernsTheAllowedProcessorsBetweenTwoReadings`.
- **Cost:** One read of `/proc/stat` per tick while another relay is starved or a partition expires. The pause begins a tick later, since the first reading covers an earlier load. Trusting it left 984 late starts in `peak-region-cut`.
