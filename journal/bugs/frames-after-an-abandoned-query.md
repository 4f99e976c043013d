# Behind an adapter, a cancelled `Subscribe` made the next one lose its first group

- **Found by** an independent model tester of the frame path.
- **How it showed:** At a relay of 0.3, `Subscribe` was cancelled within its first round trip and called again 0.3 s later. It got 0 of 80 frames, and `ErrFramesMissing`.
- **Cause:** The node ignored the answer to the abandoned query, and so dropped the records of that log. The adapter counted them as delivered, and later as evicted.
- **Fix:** The node keeps every record that an adapter pushes. That covers plain publishers too.
- **Test:** `TestViewerGetsTheFramesThatFollowedAnAbandonedQuery`.
- **Cost:** Those frames stay in the cache for 15 s.
