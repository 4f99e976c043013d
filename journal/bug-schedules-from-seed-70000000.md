# 33 schedules from seed 70,000,000 fail

- **Found by** the simulation on 3cfcc45 with the tag `release`. It ran 1,000,000 `general` schedules, and 20,000 each of `bulk-reroute`, `default-drain`, `detour`,
  `late-end`, `lossy-route`, `second-cut`, `short-cut`, `slow-standby` and `standby-drain`.
- **Fix:** [Seed 70118909](bug-kept-claim-blocks-longer-route.md) and [seven that did not converge](bug-late-failback.md) are fixed.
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
