# A million schedules

Batches of 200,000 mixed schedules (`-tags release`) still failed 4 to 7 times each. This file records the causes, the changes and the checker's new allowances.
Seeds are of the family `general` unless another is named. Rates of 1 in 100,000 cannot show one change's gain, so there were two other measures: targeted
families, and a corpus of about 100 minimized schedules, each run with 8 or 12 seeds.

## Changes to the core

| Problem | Seed | Change | Gain by itself |
| --- | --- | --- | --- |
| A takeover ended and started a name in one step, just after both publishers had left. | 10045034 | The gate applies between the two, as after any end. | The schedule passes. Such a takeover now leaves a gap of about one round trip to the origin. |
| An ID from a wall clock that was an hour ahead was "just started" for an hour, and so skipped that gate. | The same | The exemption needs an ID within the last lease, and not in the future. | The first change alone did not fix the minimized schedule. |
| A publisher with a round trip over 500 ms became slow at its start and never recovered, because the stamps ran ahead of it. Its lease was 1 s behind for good. | 6144, 26607, 5055583 | Slow begins at 875 ms, and the stamps wait for a publisher that answers in time. | `short-cut`, all current, 10,000 schedules: 39 false ends, 18 with the threshold alone, 0 with both. |
| A release relay whose own path had failed silently got a start from nobody. The release in our place would have sent it. | 20193864 and 12 others | Offers (`routing/offer.go`). | Corpus: 155 runs needed the allowance for detection, now 62. `detour`, 12,000 schedules: 16, now 5. |
| A relay followed the stale distance of a release parent, and asked only peers without leases for a detour. | detour 4548 | A detour is an ordinary request to all peers. | The schedule passes. |
| A worsened path cast doubt on a working route through another peer, which was then withdrawn from the release. | 22067189 | Only the route through the parent is doubted. Offers also follow a change of tree, a withdrawal and a new link. | Each is within the noise on the corpus. Together they replace the two rules below. |
| Two neighbors each preferred the other's claim, and alternated every 0.3 ms. | 23026822 | A backup is kept for 150 ms. | The schedule passes. |
| A live set from outside the tree waited 1 s per hop on its way to the parent. | 23175683 | The parent gets the snapshot at once. | The schedule passes. |
| The oldest of three publications started 2.5 to 2.75 s after the end, just before the evidence of the second arrived. | slow-standby 13692, 20064 | The wait is exactly 2.75 s. | Both pass. They were the only failures in 20,000 all-current schedules. |
| A subscriber read 40,000 ends 200 ms after their output, and their publisher left in between. | `peak-relays-paused` | After more than 1,024 ends by lease, starts need evidence from 400 ms later. | Unit test only; not repeated at 600 relays. |

Deleted: the separate request for detours, sending a detour to a release parent, and hiding the path from the release. `lossy-route`, 6,000 schedules, needed an
allowance once with those rules, three times without them, and once with the wider offers in their place.

Rules that were switched off and stay, with the corpus runs that had a false end behind the release (21 with all rules): doubted routes 38, the request for a missing route 26.
Without the request for a late route one run failed. Without the early refresh, `short-cut` had 1,424 restarts in place of 1,124.

## What did not work, or was not done

- The first offers covered only publications with a new ID. Half of the simulated relays have a wrong wall clock, so they fixed 8 of 19 schedules, against 13.
- Dating a publication by its live set instead of its ID. The stamp before its listing is too old after a cut, so it did not spare the gap where it was needed.
  An origin that replaces its own live publisher needs no gap, which was enough.
- Refreshing every path without leases early: 17 in place of 21 on the corpus, but false ends at release relays rose from 16 to 24 in `short-cut`, and it probes all the time.
- A current relay behind the release still learns nothing of a start that its own path does not deliver. A hint in the distances could tell it. That is most of what `release-detection` still covers, and was not built.
- Overlapping faults (20135766, all current) need stamps at the full rate on every link, four times today's on the links outside the trees. That is a choice of cost, not physics.
- The profile of the simulation is flat, at about 11 ms per schedule.

## Changes to the checker

| Change | Reason |
| --- | --- |
| The events that can explain a restart include the relay's whole pause. | A pause of over 8 s and its end are two changes, but the end that the pause causes is delivered after it (10051050, 20085171, 21003968). |
| A start within 1 s after a pause is valid if it was valid when the pause began. | It was in the stream's send buffer. Its end is still due within that second. |
| The simulation records a resumption before the stop of a paused relay. | The relay runs for an instant and passes on real evidence (21042389). |
| It records a stall of the second stream as a further fault, and heavy loss on a stalled link as heavy loss. | The allowance for flapping missed both (6042435, 21069847). |
| `release-detection` applies only to paths through the release, and also when the release returns to a link that does not work. | It had excused every relay of a schedule that had one release relay. |
| New: `distant-standby`, `overlapping-faults`, `overload`, `release-evidence`, `release-alone` | docs/guarantees.md has their arguments. The lab's checker has none of them. |

## What still fails in the targeted families

- `detour` 7713, all current: a kill during a start on a ring of 27, where the path within the hop limit takes 0.6 s. The start takes 3.4 s.
- `short-cut` 1588, mixed: a false end after a cut of 1.8 s on a round trip of 0.64 s behind the release. `short-cut` 2849 and 3288: late starts on paths near 1 s with a slow publisher.
- 23091310: three session resets within 2 s, of which the last loses its close. The next session takes 3 s.
- The audit's wheel (F7), in the simulation with 40 seeds: no false end at a current relay, 5 at release relays. In 5 seeds a release relay had no route at the instant of the convergence check, when a request for fewest hops expired.
