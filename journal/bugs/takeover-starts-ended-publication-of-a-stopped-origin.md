# A takeover started an ended publication whose origin had stopped

- **Found by** a sweep of 200,000 schedules (`general` 77095815 and 77125014).
- **How it showed:** A publisher ended its name as it took over, and its origin paused before that end arrived. 2.75 s into the gap, other relays started the ended publication instead of the live older one, and kept it until its lease expired.
- **Cause:** At the standby's timeout, the newer publication starts without evidence from after the gap, because a slow one would otherwise take over again and again. That relies on the origin to report an end meanwhile.
- **Fix:** It gets that credit only while its origin's stamps arrive. A relay that is short of CPU time cannot judge that, and behaves as before.

| Time without a stamp | Failures in 4,000 schedules with a pause in the first 3 s |
| --- | --- |
| Not checked | 22 |
| 800 ms | 4 |
| 550 ms (chosen) | 0, and 2 that need the allowance `delayed-end` |

- **Not built:** No start without a confirmation at all. It would trade this double fault for an extra restart in each takeover by a client whose listing takes over 2.75 s.
- **Still open:** An origin that stops in the last 550 ms: `TestTakeoverStartsNoEndedPublicationOfAnOriginThatHasJustStopped`. The name has a live publisher then, so the effect is one more restart.
  So is a client that falls silent in the gap, while a short pause of its origin delays the timeout for that: `TestRecordedSchedulesOfKnownIssues/general-85186771` fails with 15 of 2,000 seeds, with and without the fix.
- **Test:** `TestTakeoverStartsNoEndedPublicationOfAStoppedOrigin`. The two reduced schedules failed with 382 and 49 of 1,000 run seeds, and now with none.
- **Cost:** If two stamps in a row are lost just then, the older publication starts first. 4,000 `slow-standby` schedules had no violation.
