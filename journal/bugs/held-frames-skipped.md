# A viewer skipped the frames that it had held back itself

- **Found by** a model tester that wrote none of the code.
- **How it showed:** Around a takeover with an outage, `Subscribe` returned nil without 12 frames of the old publisher, or without the successor's first group. The handler was idle.
- **Cause:** The maximum latency counted from a frame's arrival, also in a muted log and behind a predecessor.
- **Fix:** A group is skipped only if the consumer has also been busy for the maximum latency without a break. See [the decision](../viewer-results.md).
- **Test:** `TestSuccessorSkipsNothingOfItsWaitForAPredecessor`, `TestMutedLogSkipsNothingWhileItAwaitsItsEnd`.
- **Cost:** After such a wait a viewer is late until it has caught up.
