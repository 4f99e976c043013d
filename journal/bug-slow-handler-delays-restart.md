# A slow handler stayed on an ended publication for 24 s

- **Found by** an independent model tester of frame delivery.
- **How it showed:** At 50 frames/s and 80 ms per frame, the first frame of a restarted broadcast came after 20 to 24 s.
- **Cause:** A regression. `Subscribe` passed the whole handler queue of a publisher that had left before it subscribed again.
- **Fix:** 0.5 s after the next start, the queue of a track that is not complete is discarded, and the loss is logged. The first frame came after 1.0 s in three runs.
- **Test:** `TestSlowHandlerFollowsARestartWithoutTheBacklogOfTheEndedPublication`, `TestNextPublicationDiscardsOnlyTheBacklogOfAnIncompleteTrack`.
- **Cost:** A slow handler misses those frames.
