# The backlog of ended tracks starved a live track

- **Found by** an independent model tester of frame delivery.
- **How it showed:** Five of six publishers on an overloaded peer link left. The sixth track had a third of its rate for another 10 s.
- **Cause:** A regression, and a cost of delivering last frames: up to 15 s of them share the link equally with live groups.
- **Fix:** On a congested session, ended tracks take turns in one slot, which stays idle for half of the time while a live track is behind. The live track got 190 and 194 frames in the first two periods of 5 s, instead of 41 and 42.
- **Failed attempt:** Without the idle time it got 115 to 120 of 125 frames for over 30 s. A lower stream priority was not tried, since a saturated link would starve the last frames.
- **Test:** `TestBacklogOfCompletedTracksDoesNotStarveALiveTrack`.
- **Cost:** Last frames take longer beside live tracks.
