# Frames that a publisher wrote during a takeover were lost silently

- **Found by** an independent model tester of the clients.
- **How it showed:** Another publisher held the name for 0.6 to 4 s. `subscribe` lacked 23 to 76 of 600 lines, and `publish` exited with 0. Both earlier releases do the same.
- **Cause:** The end of the replaced subscription takes 0.5 s per relay to reach the Producer, which writes on. The viewer remembered only its latest publication, and returned at the newest group.
- **Fix:** `Subscribe` keeps its position in up to four replaced publications, and treats the return of one like that after an outage.
  It fetches the missed groups if the Producer still runs. Otherwise a gap in the group numbers is a loss: a warning, and `ErrFramesMissing` at the completion.
- **Result:** On a path of two relays at 40 frames a second, takeovers of 0.6 to 1.2 s lost 5 to 34 frames before, and none now.
  Takeovers of 2 and 4 s lose 62 or 63 as before, but `Subscribe` no longer returns nil. It still does for an idle track.
- **Test:** `TestPublicationIsResumedAfterAShortTakeover`, `TestCompletionFailsIfAProductionEndedWithMissedGroupsDuringATakeover`.
- **Regression, fixed:** The recorded case `random-takeovers` showed that an idle track which returned passed no frame, so the handler kept the other publisher's state. Its groups are now passed whole, with `IsRepeated`.
- **Cost:** A standby whose Producer has kept running returns with the missed groups.
- **Still open:** Without a production ID, as behind an earlier release, the viewer notices nothing. The publisher's error is [a separate bug](replaced-publisher-succeeds.md).
- **Second regression, fixed:** An independent model tester got 190 old frames again after a publisher had returned behind an earlier release, because its saved position was used twice (`TestStandbyThatReturnedBehindAnEarlierReleaseIsNotRestoredAgain`).
