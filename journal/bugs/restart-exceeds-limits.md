# A restart of many names exceeded the limits on memory and subscriptions

- **Found by** an independent model tester of the fixes for last frames.
- **How it showed:** At 72% of `max-cache-mib`, 67 of 260 `Subscribe` calls failed for good at a restart. With 80 of 100 allowed subscriptions, 60 did.
- **Cause:** Two regressions. An origin's ended tracks were charged like live ones for 10 s, and `Subscribe` took a refusal for final while its previous subscription still counted.
- **Fix:** Ended tracks take at most a sixteenth of the memory, from the cache's part. A refusal at a limit is retried for 5 s after a restart.
- **Test:** `TestRetainedTracksOfAnEndedPublicationDisplaceNoSubscription`, `TestRefusalAtALimitIsRetriedOnlyJustAfterARestart`.
- **Cost:** A real refusal at a restart is reported 5 s later.
