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
| A brief publication restarted the wait for a standby that had gone silent. | 24067538 | A publication that its live set marks as silent is not awaited. | The schedule passes. |
| Two kills stopped a count to infinity at depth 17, in a mesh of 6. | 24041882 | The tree requests the fewest hops only if 17 origins are known. | The schedule passes. |
| Neighbors also alternated without backups, and between two routes that were both in use. | 25221071, 26016681 | The hold applies to each name, after any move to a peer other than the supplier. | Both pass. Holding whole routes fixed only the first. |
| A release parent's distance stayed stale; its code drops a pending update when it recreates a tree. Its child then never got a new name. | 26061983 | Hints (`routing/hint.go`), which are also passed to the supplier. | Corpus, runs that needed the allowance for detection: 36, then 28 with hints, and 13 with passing them on. |
| A count to infinity at one step per heartbeat outbid a healed link with its penalty. | 27230569 | Worsening distances are urgent if a live set has members. | 27 of 2,000 seeds of that schedule failed, now 0. |
| A silent peer's last report of overload blocked the detour through the release. | 31060181, 32147970 | That request ignores overload once the peer's own stamps have stopped. | 107 and 166 of 300 seeds of the minimized schedules failed, now 0. For 27072358, 283 fell to 20. |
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
- Offering claims to current peers in place of hints would cost a claim per start and link, so it was not built.
- Allowing every detour during overload might remove the remaining false ends behind a stalling relay. It adds claims at overloaded release gateways, and was not tried.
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
  On real processes that case passed 3 of 3 runs.
- 26220758: release relays beyond depth 20 keep an origin's drain flag for good, and then refuse a shorter route. 27130079: a silent publisher at a release origin, and then a cut of 2.1 s.

## The million

Commit 9dd804b, seeds 32,000,000 to 32,999,999, mixed: 6 failures. The earlier batches, of 200,000 to 250,000 on other seeds and commits, had 6, 7, 1, 4, 3, 1, 4, 5 and 2; the first two had no new allowances.

| Seeds | Violation | Cause |
| --- | --- | --- |
| 32459386, 32601650 | False end | They pass after d477b29, which lets a leased route ask for a detour beside a silent peer. |
| 32147970, 32635878 | False end | A relay stalls, and the detour passes the release. Its report of overload is the likely cause; they were minimized but not traced. |
| 32169000, 32831384 | Late start, 3.4 and 3.2 s | No fault: a path of about 0.9 s through the release has 17 links, and the one with 16 must be requested. |

Allowances: `one-way-cut` 78, `flapping` 44, `overlapping-faults` 6, `release-evidence` 6, `release-detection` 5, `overload` 4. Relays of the release had 1,248 false ends of their own, 1,098 of them in one batch of 100,000.

Commit 97ca837 replaced the exception for a silent peer: its report of overload now expires. With it 32147970 passes too, and the other three still fail.
