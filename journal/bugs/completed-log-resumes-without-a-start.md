# A completed log resumed without a start after another log's objects

- **Found by** the media simulation, in 1 of 20,000 schedules with delivery reports.
- **How it showed:** A viewer passed a part of one log, all of another, and then the rest of the first without an `EventStart`.
- **Cause:** Both logs were completed. The later cursor was moved before the one that had begun, and only a muted cursor repeated its start.
- **Fix:** A cursor that has passed an object repeats its start if an unmuted one is moved before it.
- **Test:** Seed 7004498 of `TestRecordedSchedulesOfSubscribeCallsOnDeliveryReports`.
- **Cost:** None.
