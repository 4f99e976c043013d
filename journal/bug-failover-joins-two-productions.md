# Open: a failover joins two productions of a completed track

- **Found by** an independent model tester of frame delivery.
- **How it showed:** A viewer's relay was killed just before the completion, and a new viewer at the fallback relay restarted the Producer. The first viewer printed 100 frames of a track of 50.
- **Cause:** From reading the code: the fallback relay backfills the retained production into its shared cache, and discards that production's report.
- **Fix:** None tried.
- **Test:** `TestFailoverDoesNotJoinTwoProductionsOfACompletedTrack`, an expected failure.
