# A moq-lite subscription stays open when its publisher leaves during a move

- **Found by** a model tester.
- **How it showed:** a Go publisher closed or unpublished within 3 s after a drain had moved it. 23 of 160 subscriptions of moq-lite-04 got neither FIN nor a reset. In virtual time, versions 05 to 07 did the same.
- **Cause:** the log ended under the first publication while the relay announced the second, so the subscription discarded that result and waited for the next. The viewer had read the whole log, and gave no other. A publication that has left without a successor sets no timer.
- **Fix:** the subscription keeps the result. It applies it once its publication is no longer announced and its viewer is idle, so that no further object can follow. All 160 then got the reset of a publisher that has left.
- **The same kind:** a publisher left after a stopped log, whose result the subscription had discarded to wait for the next log.
- **MoQT** already ends a subscription under that condition, and sent `TRACK_ENDED` in each schedule that was tried.
- **Tests:** `TestSubscriptionOfEachVersionEndsWhenItsPublisherLeavesDuringAMove` in `internal/relay`, and `TestSubscriptionEndsWhenItsPublisherLeavesBetweenTwoLogs` in `internal/media/litedriver`.
