# A draining origin accepts last frames that it has no time to deliver (open)

- **Found by** an independent model tester of the operator's tools.
- **How it shows:** If the input ends in the last 0.5 s of a drain, `publish` succeeds, and `subscribe` fails although it has every line. A model developer found that a backlog is lost too: about 135 of 1,001 lines arrived.
- **Cause:** `handOverRoutes` checks for undelivered last frames only before its final delay, and not while any publisher stays.
- **What did not work:** A second check after that delay left no error in seven runs with a single publisher. The error remained beside a second publisher, and most of the backlog was still lost, so it was not kept.
  The origin would have to stop acknowledging the ends of tracks before that delay.
- **Test:** `TestDrainDeliversAnInputThatEndsJustBeforeTheExit`, an expected failure. It shows the loss; no test shows the false error.
