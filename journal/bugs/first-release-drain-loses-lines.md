# The drain of a relay of the first release lost lines, and `publish` succeeded

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** With links of 80 ms, each of 8 publishers lost 8 to 10 lines and exited with 0.
- **Cause:** That relay sends no GOAWAY, and resets its subscription seconds before it closes the session. The publisher took the reset for its last subscriber's departure.
- **Fix:** After such a reset the publisher keeps the track for 5 s. If the session closes, the next subscription starts at the groups of the last second, or else `Shutdown` fails.
  The publisher marks any production that it has moved from a relay without reports. For 3 s, each relay then starts new subscribers at the resent groups, and `Subscribe` sets `IsRepeated` on the frames that it has had.
  In four drains of either release, `subscribe` repeated 31 to 87 of 500 lines without that mark, and none with it.
- **Test:** `TestFramesInFlightAtTheDrainOfTheFirstReleaseAreSentAgainOrReported`, `TestResentGroupsReachAViewerThatSubscribesLater`, `TestProductionThatMovesFromARelayWithoutReportsIsMarkedAsResent`, `TestResentFrameIsRepeatedOnlyIfItsGroupHadTheSameContent`.
- **Cost:** At such relays a Producer can outlive its last subscriber by 5 s more. A viewer that joins within 3 s after the move starts before the newest group.
- **Later:** An earlier release on the new path drops the mark. Viewers behind it now [request the groups](rollback-drain-loses-frames.md) (`TestResentGroupsReachALaterViewerBehindAnEarlierRelease`), but [get some twice](move-repeats-lines.md).
- **Still open:** If the input ends between the reset and the close, nothing tells the drain from a departure.
  A later viewer behind an earlier release that requests no start group still misses the resent groups (`TestResentGroupsReachALaterViewerWithoutAPositionBehindAnEarlierRelease`).
