# A completion just before the end does not cross moq-relay or an earlier release

- **Found by** an independent model tester of frame delivery.
- **How it showed:** 20 tracks completed just before `Shutdown`, with `moq-relay` or `de8415a` on the path. Every frame arrived, and none of the 20 `Subscribe` calls returned.
- **Cause,** by reading: FIN follows the last write by 0.5 s for a subscriber without delivery reports. The end of the broadcast overtakes it, and such a relay then does not pass the completion on.
  It is the rest of [an earlier bug](bug-completed-track-never-returns.md).
- **Fix:** Relays tell the publisher that a subscription leads to a relay without reports. `Close` and `Shutdown` then end that broadcast 3 s after the completion.
- **Failed attempt:** `Unpublish` deferred the end too. Another model tester showed that a crash or a drain of the origin then ended the name late, or started it again.
  Ending it once the first such relay had the FIN was too early for a second one further along the path.
- **Test:** `TestCompletionJustBeforeShutdownCrossesTheSecondRelease`, `TestCompletionIsHandedOverOnlyOnAnUnreportedPath`.
- **Cost:** Such a broadcast ends up to 3 s after the call. Other broadcasts end at once.
- **Still open:** `Unpublish`, another publisher, and one that disconnects do not wait (`TestCompletionJustBeforeADisconnectionCrossesTheSecondRelease`). A relay must not delay that end, and an earlier release
  passes on neither FIN nor a reset code after it. An error after every departure behind such a relay would keep `Subscribe` from following a later restart.
  `moq-relay` holds a completion for the subscription's maximum latency (`tail::grace` in `moq-net`). An end 4 s later still overtook it (`TestCompletionJustBeforeShutdownCrossesAnExternalRelay`).
