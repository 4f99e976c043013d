# A later subscriber displaced a completed track

- **Found by** an independent model tester of the clients.
- **How it showed:** A viewer failed over near the end of a track while another subscribed, and exited with 0 after 80 of 100 frames.
- **Cause:** The origin kept one track per name, so the second production replaced the one that it retained for resumption.
- **Fix:** Retained tracks are kept apart, and the start group selects one. The Go publisher states its first group, so a resumption after the retention has expired is reported as a loss.
- **Test:** `TestResumptionFindsTheCompletedTrackAfterALaterSubscriber`, `TestResumptionAfterTheOriginHasReleasedTheCompletedTrackFails`.
- **Cost:** None measured.
