# `publish` succeeded although a takeover had discarded its lines (reduced)

- **Found by** an independent model tester of the clients.
- **How it showed:** After another publisher had taken over the name, the lines of the next second or two reached no viewer, and `publish` exited with 0.
- **Cause:** The origin ended the subscription with the same FIN as when the last viewer leaves, and that FIN acknowledges the frames.
- **Fix:** The origin records the end of the track at the takeover, and states it in a takeover notice before its FIN. The publisher reports `ErrFramesMissing` if its production ends beyond that position.
  A return of the publication or a later subscription cancels that, because viewers then fetch the missed groups. A notice on a session that the client has itself replaced, as at a drain, is ignored.
- **Rejected:** A reset in place of FIN has no position, so it would also fail an idle track that has lost nothing.
- **Tests:** `TestPublisherLearnsOfFramesThatATakeoverDiscards`, `TestTakeoverFailsOnlyAPublisherWithLaterFrames`, and with processes `TestPublishFailsOnlyIfLinesFollowATakeover` and `TestShutdownSucceedsIfTheViewerLeavesDuringAMove`.
- **Cost:** `Shutdown` fails after a planned handover of a track that is still being written. It does so even if the viewers got those frames, as when the track ends before the next publication delivers.
- **Still open:** A takeover can reach a viewer before the origin. If the publisher's last frames pass the origin in between, it has no error
  (`TestPublisherLearnsOfLastFramesThatPassItsOriginJustBeforeATakeover`). That needs acknowledgements from viewers. Earlier releases and `moq-relay` send no notice.
- **Measured** by an independent model tester on three relays, at 20 frames a second: a takeover discarded 41 of 110 frames, and `Shutdown` failed. It succeeded for idle tracks and after a return within 1.2 s, and failed after one at 4 s.
- **Regression, open:** That tester's `Shutdown` also failed in 12 of 12 takeovers without a viewer: 0.4 to 1 s after the only viewer's departure (not 3 s), and 0.5 to 22 s after its SIGKILL. It had succeeded before the fix.
  The subscription then only awaits an idle timeout, and the origin still records the takeover (`TestTakeoverAfterTheLastViewerHasLeftIsNoLoss`).
- **Failed attempt:** No notice for a track without subscribers at the origin. That test then passed, but a real loss was silent: the relay of a viewer that has followed the takeover
  before the origin learns of it sends the same FIN (`TestTakeoverFailsAPublisherWhoseViewerHasAlreadyFollowedIt`). A killed viewer also looks like one in an outage, which does miss the frames.
