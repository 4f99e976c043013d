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
- **Test:** `TestTakeoverStartsNoEndedPublicationOfAStoppedOrigin`. The two reduced schedules failed with 382 and 49 of 1,000 run seeds, and now with none.
- **Cost:** If two stamps in a row are lost just then, the older publication starts first. 4,000 `slow-standby` schedules had no violation.

## An origin that has only just stopped

That fix left an origin that stops in the last 550 ms, and a short pause that delays the timeout of a silent client (`general` 85186771).
At its timeout a relay has the same input from a client whose end waits as from one whose confirmation is slow. But the origin can mostly tell them apart: the first has just confirmed the name in time, which began the takeover.

| The newer publication is silent at the timeout | Wrong starts in 5,000 schedules with such a stop; in 3,000 seeds of 85186771 | Other effects |
| --- | --- | --- |
| It starts, as before | 37; 35 | |
| The older one starts | 0; 0 | A client whose confirmations take 6 s restarts its name for as long as it stays. |
| Both wait until the origin renews or withdraws it | 0; 2 | 32 and 22 late starts |
| **The older one starts, unless the origin has marked the newer one as unconfirmed** | 0; 2 | None in 14,500 schedules of six families |

The origin sets that mark as a held publication becomes silent, unless its session has confirmed a name before, was not late in the last 15 s, and needs no long listing.
A first version also took a session that had never been asked for a prompt one, which cost a client with slow confirmations a second restart.

- **Test:** `TestTakeoverStartsNoEndedPublicationOfAnOriginThatHasJustStopped`.
- **Cost:** If a prompt client suddenly needs over 2.75 s for a confirmation, its takeover has one more restart.
- **Still open:** A publication that has the mark starts although its end waits in the client. An origin that is overloaded, as after a pause, sets the mark to renew the lease.
  `TestRecordedSchedulesOfKnownIssues/general-85186771` shows that. Its pause is now 400 ms longer, so that 6 of 2,000 seeds fail.
