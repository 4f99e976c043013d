# A late answer skipped a completed call of the Producer

- **Found by** the media simulation, once it had pauses, refusals and the calls of the Go package.
- **How it showed:** In about one of 3,000 schedules a viewer's query started a log, the answer was lost, and the viewer returned nil with the log that another viewer had started next.
- **Cause:** A log named its predecessor only if that had been stopped.
- **Fix:** It names any predecessor. For one that was not stopped, its head is stated as following all groups, with which a viewer of 0.4 reads as before.
- **Test:** `TestLateAnswerIsPrecededByALogThatWasCompletedDuringTheWait`, `TestRecordedSchedulesOfSubscribeCalls`.
- **Cost:** None known. A publisher of 0.4 still names only stopped logs.
