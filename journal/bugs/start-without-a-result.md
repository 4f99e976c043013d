# A viewer reported the start of a log, and never its result

- **Found by** the media simulation, as a hang in 1 of 20,000 schedules with delivery reports.
- **How it showed:** After the result of a log came a second `EventStart` of it, and nothing else. `Subscribe` then takes that log for open, and a later loss does not end the call.
- **Cause:** The query for an earlier publication was answered late, with the log that a later cursor had already finished. It replaced that cursor's result, but not its queued start.
- **Fix:** A cursor that replaces a later one also removes its start.
- **Test:** Seed 820002352 of `TestRecordedSchedulesOnDeliveryReports`.
- **Sibling:** The same replacement erased a later cursor's refusal, so the viewer stopped at the earlier cursor's head although the name was announced: a silent loss in 1 of 30,000 schedules. The refusal now stays (seed 810024514 of `TestRecordedSchedulesOfSubscribeCallsOnDeliveryReports`).
- **Cost:** None.
