# Open: the backlog of ended tracks starves a live track

- **Found by** an independent model tester of frame delivery.
- **How it showed:** Five of six publishers on an overloaded peer link left. The sixth track had a third of its rate for another 10 s.
- **Cause:** A regression, and a cost of delivering last frames: up to 15 s of them share the link equally with live groups.
- **Fix:** None tried. With a lower stream priority, a saturated link could starve the last frames until they are lost.
- **Test:** `TestBacklogOfCompletedTracksDoesNotStarveALiveTrack`, an expected failure. Its link has no stream priorities, which a fix that uses them must add.
