# Four expected failures of the media simulation accepted either outcome

- **Found by** a model tester that read c10e645f.
- **How it showed:** That commit marked three deterministic seeds as intermittent, and added a fourth. Each would have been skipped whether or not its bug showed.
- **Cause:** They use the real routing, so a change of the core's timing can give them another schedule. The mark kept that from failing CI, and also hid that a test no longer showed anything.
- **Fix:** Each requires its violation again.
- **Tests:** `TestAssumedEndOfAMovedLogHidesNoObject`, `TestAssumedDepartureHidesNoObject`, `TestLongStallOfASparseTrackAtATakeoverHidesNoObject`, `TestFailbackThroughThePreviousReleaseRevokesATakeover`.
- **Cost:** A change of timing can require new seeds. That happened at once: with one notice per client, seed 820011005 has fewer messages and no longer shows its loss.
  Of 25,000 new schedules, 2 have a silent loss, both also without that change. Seed 821016090 replaces it: there too an adapter assumes a departure after a move, before the last object. In 821020135 a viewer lacks the last object of a replaced log, which was not traced further.
