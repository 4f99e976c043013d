# Open: a foreign track continues after the end of its broadcast

- **Found by** an independent model tester of the clients, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** `@moq/net` closed a broadcast, which leaves accepted tracks open, and still wrote to one. A viewer in the mesh got 70 frames in the 7 s until the next start.
- **Cause:** `moq-relay` keeps the subscription, and the next relay [reads until the groups pause](external-last-frames.md).
- **Fix:** None was tried. That relay cannot tell new frames from a backlog on a slow link, so a time limit would lose last frames that arrive now. `Subscribe` skips the old frames once a live publication has waited for 5 s.
- **Test:** `TestTrackThatAForeignPublisherContinuesAfterItsEndStops` is expected to fail.
