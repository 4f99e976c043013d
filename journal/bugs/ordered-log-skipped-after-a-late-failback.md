# Groups of an ordered log were skipped after a late failback

- **Found by** the media simulation, in 1 of 40,000 schedules with calls of `Subscribe`.
- **How it showed:** A slow viewer returned for the rest of an ordered log, and skipped groups of it without an error.
- **Cause:** The client's copy of that log had expired, and the new one had no header yet. The cursor took the log for an unordered one.
- **Fix:** It also consults the header that the viewer has kept.
- **Test:** Seed 930039109 of `TestRecordedSchedulesOfSubscribeCalls`.
- **Cost:** None.
