# A failover joined two productions of a completed track

- **Found by** an independent model tester of frame delivery.
- **How it showed:** A viewer's relay was killed just before the completion, and a new viewer at the fallback relay restarted the Producer. The first viewer printed 100 frames of a track of 50.
- **Cause:** From reading the code: the fallback relay backfills the retained production into its shared cache, and discards that production's report.
- **Fix:** Each accepted subscription is told where its production begins. A relay fetches an earlier one into a track of its own.
- **Test:** `TestFailoverDoesNotJoinTwoProductionsOfACompletedTrack`.
- **Cost:** One more message per subscription, and a second upstream subscription while a viewer resumes.
