# A wrong wall clock caused a gap at a drain

- **Found by** an independent model tester of the core.
- **How it showed:** If a Go publisher moved to a relay whose wall clock was 1 s ahead or 6 s behind, its names were absent for 0.25 to 0.5 s at the other relays. de8415a has that too.
- **Cause:** Only a young publication takes over in one step, and its age was judged by its ID and the observer's wall clock.
- **Fix:** A first start also takes over in one step if its origin's live set has grown within the last lease, and the relay has had a path to that origin for all of that time. That needs only the monotonic clock.
- **Rejected attempt:** One step whenever the replaced origin drains. It passed the tester's case, but the drain flag leaves 150 ms after GOAWAY, or later with a long `drain-timeout`, so a nearby publisher can move first.
- **Result:** No gap with relay processes at offsets of +1 s, -6 s and ±1 h.
- **Test:** `TestMoveOfAPublisherHasNoGapWithAWrongWallClock`, `TestOldPublicationThatBecomesReachablePassesTheGate`.
- **Cost:** Such a takeover can now [follow both departures](bug-one-step-takeover.md), as with correct clocks. So can that of an old publication whose evidence or claim takes over a lease, if its origin has started another name.
  The same 7 of 3,000 simulated schedules had a takeover after both departures, with and without the fix.
  With exact wall clocks, 1,000 schedules had the same restarts and control bytes. With wrong ones, the restarts of 500 `slow-standby` schedules rose from 15,333 to 15,654; exact clocks give 15,968.
- **Still open:** If the next relay has been reachable for less than a lease, as after its restart, only the ID tells a new publication from an old one. By reading, the same holds after a pause of the observer, and behind the first release (`TestMoveToARelayThatHasJustStartedHasNoGapWithAWrongWallClock`, expected to fail).
