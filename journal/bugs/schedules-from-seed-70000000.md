# 33 schedules from seed 70,000,000 fail

- **Found by** the simulation on 3cfcc45 with the tag `release`. It ran 1,000,000 `general` schedules, and 20,000 each of `bulk-reroute`, `default-drain`, `detour`,
  `late-end`, `lossy-route`, `second-cut`, `short-cut`, `slow-standby` and `standby-drain`.
- **Fix:** [Seed 70118909](kept-claim-blocks-longer-route.md) and [seven that did not converge](late-failback.md) are fixed.
- **Test:** `TestRecordedSchedulesOfKnownIssues` has each other minimized schedule as an expected failure.

| Family and seeds | How it showed | Builds in the minimized schedule |
| --- | --- | --- |
| `general` 70628494 | A name is stale by 0.48 s. | Current |
| `general` 70101570, 70188236, 70267517, 70382452, 70435138, 70812163, 70814963 | A name is announced without a route 8 s after the repairs. | Mixed |
| `general` 70345139 | A route is longer than necessary at that time. | Mixed |
| `general` 70917507 | An extra restart | Current |
| `general` 70118909 | A start takes 3.25 s. In the minimized schedule the name is missing for 14 s. | Current |
| `general` 70316946 | A start takes 3.10 s. | Current |
| `general` 70310487 | A start takes just over 3 s. | Mixed |
| `second-cut` 70007515 | A false end | Current |
| `second-cut`, 17 further seeds | A false end | Mixed |
| `slow-standby` 70018630 | An extra restart | Mixed |
| `slow-standby` 70009774 | A start takes 4.53 s. | Mixed |

## Cause

Only the stale name was examined. On a line, the first link is cut from 1.40 to 2.94 s and the last from 2.49 to 3.81 s, and the relay before the last link drains
from 3.73 s on. No whole path therefore works after 1.40 s. `Link.getDating` caps evidence at the time when its own link last worked, here 2.33 s, although
the first link did not work then. The name ends at 6.88 s, which is one lease after that cap.

The cap is not the error. The publisher was heard at 2.67 s, and the checker accepts evidence that waits at relays for the next link: with a second cut of the first link in place of the drain, the schedule passes
with 200 of 200 seeds. It fails because the checker takes a relay for down from the start of its drain, whereas that relay still retransmits a stamp that it wrote 0.48 s earlier.

- **Failed attempt:** To send no stamps on a link whose dating is capped made the schedule pass with 200 of 200 seeds. But 10,000 `short-cut` schedules had 1,668 restarts instead of 1,588,
  and of ten `severe-overload` schedules, two then failed first by a stale name or publication instead of a late start. It was not adopted.
- **Not tried:** A drain could reset the streams of its unacknowledged stamps. Proofs are on the control stream and cannot be taken back.

## The false ends of `second-cut`

- **Beside the first release,** two schedules were examined. That release learned of the first cut only about when the second began, so the leaf's lease was over 2 s old by then. After the repair it sent nothing before its next tick, 4 and 25 ms too late.
- **With current relays alone** (70007515), the first cut left only a path of nine links, and the lease was 2.55 s old at the second. It expired 101 ms after the repair, before the lost stamps were retransmitted.
- **Failed attempt:** To repeat a child's stamps with each poll of a silent link lowered the failures of that schedule from 4 of 100 seeds to none, and those of the 18 mixed ones only from 547 to 540 of 1,800.
  It would write up to 35 further sets of stamps to each failed link, which was not measured in a large mesh. It was not adopted.
