# A start is late behind a stalled stream after short pauses (open)

- **Found by** a sweep of new schedules (`general` 85094074).
- **How it shows:** An announce stream on a name's route stalls, and two relays behind it pause for under a second as the name starts. One of them starts it after 3.2 to 3.5 s, once the stalled link is suspended, although it has another working path. 52 of 400 run seeds fail, as at cd6d6e41.
- **Cause:** Not traced. The relay has the live set and its stamps, so it should get the claim from its other peer after 750 ms. The suspect is the overload that a pause reports.
- **Fix:** None was tried.
- **Test:** `TestRecordedSchedulesOfKnownIssues/general-85094074`
