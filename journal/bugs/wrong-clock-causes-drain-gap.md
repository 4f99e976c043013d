# A wrong wall clock caused a gap at a drain (open)

- **Found by** an independent model tester of the core.
- **How it showed:** If a Go publisher moved to a relay whose wall clock was 1 s ahead or 6 s behind, its names were absent for 0.25 to 0.5 s at the other relays. de8415a has that too.
- **Cause:** Only a young publication takes over in one step, and its age was judged by its ID and the observer's wall clock.
- **Undone fix:** A first start also took over in one step if its origin had been reachable for a lease and its live set had grown in that time. That closed the gap at offsets of +1 s, -6 s and ±1 h.
  But the set grows with any name. An independent model tester showed that, with exact clocks, an old publication then [started after both departures](one-step-takeover.md) 24 to 34 times in a run, instead of 0 to 2. That is the worse bug.
- **Rejected attempt:** One step whenever the replaced origin drains. It passed the tester's case, but the drain flag leaves 150 ms after GOAWAY, or later with a long `drain-timeout`, so a nearby publisher can move first.
- **Not tried:** A listing time for each publication.
- **Test:** `TestMoveOfAPublisherHasNoGapWithAWrongWallClock` and `TestMoveToARelayThatHasJustStartedHasNoGapWithAWrongWallClock`, both expected to fail.
