# The wait for a distant publisher's first answer counted as an outage

- **Found by** a sweep of 200,000 schedules (`general` 77163473).
- **How it showed:** A cut of 2.1 s ended a name that had started 1.7 s earlier, from a publisher with a round trip of 675 ms. The reduced schedule failed with 318 of 3,000 run seeds.
- **Cause:** A session gets its first ping at the tick after its first start. Tick and round trip exceed the 0.7 s of an outage, so the origin held the name for a further round trip and marked it as slow. The other relays' evidence was 2.2 s old when the cut began.
- **Wrong guess:** That the session became slow because it had no measured answer delay yet. Assuming the longest one changed nothing: 347 of 3,000.
- **Fix:** A timely answer to the first ping ends no outage. An answer to any later ping still does. 0 of 2,000 seeds fail.
- **Test:** `TestWaitForTheFirstPingAnswerIsNoOutage`, `TestRecordedSchedulesPass/general-77163473`
- **Cost:** None. Such a publisher gets one request less.
