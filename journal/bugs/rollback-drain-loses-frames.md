# A publisher's move lost frames behind an earlier release

- **Found by** an independent model tester of the whole system. In one rollback on saturated cores, viewers missed 6 to 28 frames without an error when a current origin drained.
- **How it showed:** That run was not repeated. Instead, a publisher of 40 single-frame groups a second moved in a drain, for all 27 mixes of `0556bc2`, `de8415a` and this build
  as old origin, new origin and the viewers' relay. Peer links took 40 ms, and three viewers were up to 100 ms further away. In 23 mixes a viewer lost 6 to 42 frames.
  It got nil in the 7 with an old origin of `0556bc2`, and otherwise an error only at the completion of the track.
- **Causes:** An earlier release drops the production ID, so `Subscribe` did not request the groups between its two subscriptions. As the new origin it also requests no replay from its publisher.
  A publisher that had unsent bytes at the reset of a draining `0556bc2` ended its Producer, and sent nothing again.
- **Fix:** `Subscribe` requests those groups from any newer publication that starts within 15 s, if the productions cannot be compared. It abandons a request that is not answered in 15 s.
  The publisher starts a next relay without reports at the groups from 1 s before that session, and keeps its track after a reset with unsent bytes too.
- **Result:** No frame was lost in four runs of the 27 mixes, with groups of 1 and 10 frames and with `publish`.
- **Failed attempt:** Without a request after a departure, 8 mixes still lost 25 to 33 frames, because `0556bc2` announces its drain as one.
- **Test:** `TestGroupsThatAMoveWithoutProductionsSkipsAreRequested`, `TestSubscribeReturnsAfterFINIfItsRequestForSkippedGroupsIsNotAnswered`,
  `TestNextRelayWithoutReportsIsSentTheGroupsSinceTheMove`, `TestFramesThatAreUnsentAtTheDrainOfTheFirstReleaseAreSentAgain`.
- **Cost:** After a move to an earlier release or `moq-relay`, the publisher sends at least 1 s of groups again, which viewers can get twice.
  A viewer subscribes a second time at a restart of a foreign publisher whose group numbers jump.
