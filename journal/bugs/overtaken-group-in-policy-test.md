# `TestRoutesReturnToThePreferredPath` took an overtaken group for a lost one

- **Found by** a model developer, under the race detector.
- **How it showed:** One of the last groups was missing in 49 of 360 subtests, with six test processes on three cores.
- **Cause:** The test's check. It read the frames once while they were flowing, and groups can overtake each other. It also took the first group to arrive for the lowest.
- **Fix:** It waits for every group between the lowest and the highest that it has, and still allows no repeat.
- **Test:** With that check, every group arrived in 360 of 360 subtests under the same load.
- **Cost:** None.
