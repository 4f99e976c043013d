# A completion just before the end does not cross moq-relay or an earlier release

- **Found by** an independent model tester of frame delivery.
- **How it showed:** 20 tracks completed just before `Shutdown`, with `moq-relay` or `de8415a` on the path. Every frame arrived, and none of the 20 `Subscribe` calls returned.
- **Cause,** by reading: FIN follows the last write by 0.5 s for a subscriber without delivery reports. The end of the broadcast overtakes it, and such a relay then does not pass the completion on.
  It is the rest of [an earlier bug](bug-completed-track-never-returns.md).
- **Fix:** None, and none was tried. `Shutdown` could end the broadcast only after the FIN, but that would delay the announcement of the end.
- **Test:** `TestCompletionJustBeforeShutdownCrossesTheSecondRelease` is expected to fail. It did in three of three runs, and passed with a current transit relay.
