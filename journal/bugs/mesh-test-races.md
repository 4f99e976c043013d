# Two mesh tests could fail CI by chance

- **Found by** a model audit of the tests, by reading. Neither failure was reproduced.
- **Cause:** The upgrade test polled `/proc` for a state that ends 0.5 s after time 0. `TestNoProcessOutlivesTheLab` ran a busy process beside meshes with real deadlines.
- **Fix:** The relays' wrappers log each start, and the test compares the whole sequence. The busy process runs before the parallel tests.
- **Test:** `TestUpgradeFromReleaseAndRollbackDisturbNoSubscriber`.
- **Cost:** Not measured.
