# The recorded check of version 0.5

All runs are of 8757017f, once each, unless they name another build. [Later fixes](bug-outcomes.md#after-the-recorded-check) address some of the failures. Model testers wrote the reproductions, the soak and its checker.

## Reproductions on real processes

278 of 284 pass, on three to six cores each.

| Case | Result |
| --- | --- |
| `record/k3-resume-stale` | Open (L6): the last overdue end came 2.0 s after the resumption. |
| `reports/moqt_publisher_priority` | Open: a SHOULD of the draft |
| `core/restart-gap` | It requires a takeover without [a gap](takeover-gap.md). |
| `core/drain-gap`, `clients/drain-full-fallback` | They wait for a restart at a move, which 0.4 has removed. |
| `core/random-faults` | 7,495 reports of stale names. It takes a publisher for gone at its relay's SIGTERM, but a drain now renews its lease. The six reports that it prints are 5.2 to 5.8 s after such a signal. It was not adapted, so it checks nothing else with certainty. |

`record/k20-busy-edge` gives a relay 1.5% of a core, as in K15. It passed here, but had ends after 5.1 to 5.3 s in three runs of 22a92d4b, and 5.3 s in two of 0.4.

All but `core/random-faults` ran again on 5c361a57, which has the final product code. 277 of 283 pass: the other five above fail as before, and `record/k20-busy-edge` had an end after 5.12 s.
`interop/moqrelay` passes there, with two expected failures. The soaks, the sweeps of announcements and the runs at 600 relays were not repeated.

## Soaks

18 relays behind lossy proxies, with random faults and the strict checker. **Only the one with drains passes.** That checker fails every takeover gap and every documented condition, which the table leaves out.

| Configuration | Saturated | Other failures |
| --- | --- | --- |
| Drains only | 0 s | None |
| No takeovers | 4 s | One viewer too many in an audience for 21 s |
| Everything, 22 minutes, 411 faults, 11,432 calls of `Subscribe` | 12 s | 144: false ends of 48 names at one `Watch` and of 20 at `events`; late ends of 2 names; 1 reappearance; 1 late start; 11 restarts at moves; 1 hang; 2 false successes and 6 false errors of `Shutdown`; 3 errors of `Subscribe`; 14 others. No silent loss. |
| Many takeovers, 60 publishers, two seeds | 1 s, 0 s | 74 and 48: a reappearance and late end of one name; false ends of 25 names at one `Watch`; 9 false errors of `Shutdown`; a reported loss; a track from before its call |
| Many takeovers, 120 publishers, two seeds | 181 s | The harness of one ran out of sockets. The other had 237, among them **one silently lost frame**, false ends and reappearances. |
| Upgrade from 0.3, two seeds | 97 s each | 8 and 1: a hang and a reappearance beside 0.3, false ends at `events`. Three losses beside 0.3 were `unverified`. |
| Starved, 35 publishers and 100 busy loops | 140 s | 163: restarts at moves, and one false end. No silent loss or hang. With 70 and 300, the harness ran out of sockets. |

Eight histories were read:

- In three, the late end or reappearance at a relay is the checker's: it took a standby for the publisher that had left. A fourth, a move between publishers, looks like the same confusion.
- In two, the origin of a name that ended at `events` had been isolated for 4.3 s.
- In two, a `Watch` ended its names about 4.1 s after an edge had become isolated. That fits a client of that edge, which leaves it only after 6 s, but its relay was not confirmed.

The others were not traced.

## Simulated schedules

| Schedules | Failures |
| --- | --- |
| 165,000 of announcements, in ten families, 20,000 of them with 0.4 | 6: late starts (`general` 121054364, 121062850), the start of an ended publication (121028158), a name that is stale for 0.5 s with 0.4 (122019085), a false end (`second-cut` 127003862), and a route that does not converge (`detour` 130004404). They were [traced later](bugs/seven-failing-schedules.md). |
| 200,000 of media | 5 false confirmations: a takeover has kept objects from a viewer (1300021110, 1300001084, and 1300015373 in two tests), or a viewer has lost one (1300003897). Earlier reports of the first kind were [a gap of the checker](takeover-notices.md). |
| 25,000 of media with 0.3 | None |

## At 600 relays

The question for one machine of 32 cores without other work: does a fault at a storm's peak, or a rollout from 0.4 with its rollback, give a wrong answer at full size?

| Run, on a machine that lost at most 3% of its CPU time | Result |
| --- | --- |
| The eight `peak-*` faults, seed 4401 | Seven pass. `peak-region-restarted` has 15 late starts. |
| `production-uneven` with a standby for a quarter of the names, seeds 4411 to 4413 | No false end, stale name or reappearance. The third has 21 excess restarts, which were not traced. |

Two borrowed machines lost CPU time to other tenants:

| Build | Share lost | Run | Result |
| --- | --- | --- | --- |
| 22a92d4b | About a quarter of its busy time, over all four runs | `peak-relays-paused` | Passed |
| | | `peak-origin-killed`, `peak-region-cut` | 9,704 and 3,481 late starts |
| | | A rollout from 0.4 and its rollback | Both completed, but for the scenario's dead edge. No false end, stale name, reappearance or lost frame; 3.8 million late starts and 617,919 restarts. |
| 8757017f | 14% | `production`, `peak-loss` | Passed |
| | 41% | `peak-region-restarted` | 1.4 million late starts |
| | 59% | `peak-region-cut` | 2,001 stale names, and 2.7 million late starts |
| | 64% | `peak-link-capped` | 68,748 false ends, and 2.2 million late starts |

## Compatibility

A model tester's 40 checks pass. They open the configurations, credentials, scenarios, traces and histories of 0556bc2, and the sources, rollout state and access logs of 0.4, most in six encodings.
They also upgrade 10 relays with 19,200 names from 0.4 and roll them back, with no event at 12 watchers and no lost frame. They leave out JSON Lines in UTF-16, and a byte order mark in `measurements.jsonl`, which are refused.

A model tester ran 19 programs and commands from the manual of 0.4 with all four pairs of client and relay versions, at 22a92d4b. They differed only in the exit status of `publish` after a signal.
It also found that `Shutdown` can need a longer deadline. The changelog has both steps.
