# A slow handler stayed on an ended publication for 24 s

- **Found by** an independent model tester of frame delivery.
- **How it showed:** At 50 frames/s and 80 ms per frame, the first frame of a restarted broadcast came after 20 to 24 s.
- **Cause:** A regression. `Subscribe` passed the whole handler queue of a publisher that had left before it subscribed again.
- **Fix:** Once the next publication is live, the queue of a track that is not complete is discarded if it is 5 s behind, and that is logged. The first frame came after 1.1 s.
- **Failed attempt:** Discarding every such queue after 0.5 s lost the frames of handlers that were within the maximum latency.
- **Test:** `TestSlowHandlerSkipsTheBacklogOfAnEndedPublicationOnlyBeyondTheMaximumLatency`, `TestNextPublicationExpiresOnlyTheLateBacklogOfAnIncompleteTrack`.
- **Cost:** A slow handler misses those frames.
- **Still open:** A viewer that is up to 5 s behind reaches a restart that much later; `de8415a` took 0.5 s (`TestSlowHandlerReachesARestartWithinASecond`). No fix is possible without a loss:
  the calls are sequential and publications never mix, so the new frames can come sooner only if old ones are discarded. Those are within the maximum latency, and their publisher was told that they had arrived.
