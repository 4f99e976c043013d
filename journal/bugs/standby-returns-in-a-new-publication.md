# A replaced publisher that returned in a new publication lost frames silently

- **Found by** an independent model tester of frame delivery.
- **How it showed:** The replaced publisher's relay drained or crashed about 1 s after a takeover. `Subscribe` returned nil without 35 of 400 frames, or repeated frames without `IsRepeated`.
- **Cause:** The viewer found its saved position by publication ID only. It saved none if the end was announced as a departure, which a restarted relay does.
- **Fix:** It saves its position in every known production, and finds it by the production that the next subscription states. It fetches the missed groups and marks the repeated frames.
  A gap before a later production of that publisher is a loss, unless the departure was announced.
- **Result:** With a drain 1 s after the takeover, 31 frames were missing before and none now. After 2.5 s the Producer has ended, and `Subscribe` fails instead of returning nil. With a crash, all 8 viewers had every frame of that publisher.
- **Test:** `TestProductionIsResumedInANewPublicationAfterATakeover`, `TestCompletionFailsIfAProductionEndedWithMissedGroupsDuringATakeover`.
- **Cost:** A replaced client that publishes the name again counts as returning, so frames that it wrote during the takeover fail the completion.
  An unconfirmed end counts as a loss once another publisher's frames follow it, even if the first publisher returns and its frames are then fetched.
- **Regression, fixed:** An independent model tester of frame delivery moved a publisher from a current relay to an earlier release and back, 10 s apart. The viewer got 9 s of frames again, from the position saved at the first move.
  A reception without a production ID now discards the saved positions (`TestMoveBackFromAnEarlierReleaseContinuesAtTheLatestPosition`).
