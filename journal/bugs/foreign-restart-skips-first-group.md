# An immediate restart at moq-relay silently skips the first group

- **Found by** an independent model tester of frame delivery. It is a regression of [the fix for mixed frames](foreign-restart-mixes-frames.md).
- **How it showed:** A name restarted at `moq-relay` without a pause. Its only viewer got 4 of 20 frames, and no error.
- **Cause:** `moq-relay` can start a subscription at the previous publication's last group. A group names no publication, so the relay skips the first one even if it is new.
- **Attempt:** Requesting all but the first group again raised the count to 18 or 20. The skip stays, because without it the old group arrived under the new ID in 14 of 20 restarts.
- **Fix for the Go package:** It changes its hop ID when a publication ends. `moq-relay` continues a track only for an equal first hop (`Pin::Publisher` in `model/front.rs` of `moq-net` 0.3.18),
  so it has no old group, and the relay skips none. The step is that between generations, so the mesh replaces the publication as fast as before.
- **Other publishers:** The group [cannot be attributed](foreign-restart-mixes-frames.md), so it is still skipped, but now reported as lost.
- **Tests:** `TestNewFirstGroupAfterAForeignRestartIsDelivered` in `interop/moqrelay`, `TestNameThatIsPublishedAgainHasTheNextHopID` and `TestSkippedFirstGroupAfterAForeignRestartIsReported`.
- **Cost:** The loss is also reported if the skipped group was the old one.
