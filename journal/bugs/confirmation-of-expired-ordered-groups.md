# `Shutdown` confirmed groups of an ordered track that only an edge still had

- **Found by** the media simulation's check of writers' results.
- **How it showed:** A viewer was over 15 s behind when the track ended. The origin acknowledged at once, the edge evicted the old groups, and the viewer lost them after `Shutdown` had succeeded.
- **Cause:** The origin keeps only what the publisher still retains, and did not know that a viewer needed more. [An earlier fix](../acknowledgement.md#what-remains) waited for all viewers of each long track, and was undone.
- **Fix:** A node states in its request that a viewer is 10 s behind, or needs an evicted group. Only then does the origin of a log with an expired start keep the publisher, which learns of a loss from the request in vain.
  The statement is a maximum latency of two hours, for which version 0.4 skips nothing.
- **Tests:** `TestPublisherOfAnOrderedLogStaysUntilNoViewerCanNeedItsExpiredGroups`, `TestViewerThatIsFarBehindOnAnOrderedLogDelaysThePublisherUntilItCatchesUp`, `TestViewerThatKeepsUpWithALongOrderedLogDelaysNoPublisher`.
- **Cost:** `Shutdown` waits for such a viewer while it makes progress. A relay of 0.4 does not pass the statement on.
  A model tester found that `publish` therefore exits with 1 after SIGINT if a viewer is 13 s behind or has just crashed, because it waits only 1.5 s. The slow viewer still got all 2,400 lines, and at the end of the input the status was 0 after 4 to 9 s.
  That was kept: at the exit nobody knows that the lines will arrive, the error says "possibly", and a longer wait would let one viewer delay a stop by signal.
