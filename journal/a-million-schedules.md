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

## The allowance `overload` is deleted

An independent audit, by a model that had not written the code, found that it hid a real defect: it accepted any late start while any relay reported overload, and each resumption from a pause reports it.
Commit 97ca837 fixed that defect, but the allowance's own example still fails (3.14 s; a relay runs for 10 ms between stalls of about 1 s). A narrower allowance, for a relay that runs and stays
overloaded throughout, would not have covered it, so the case is now a known defect and counts as a failure. `distant-standby` now requires an absence of 2.75 s at current relays, where it took the release's 2.5 s.

## The second million

A first attempt, on 93596a8 from seed 41,000,000, was stopped after 200,000 schedules with 4 failures, because one of them was a regression.

| Seeds | Violation | Cause |
| --- | --- | --- |
| 41075982, 41153032 | Late start, 3.8 and 3.6 s | The rule `stamp-timeout` allowed a new parent only after a stamp had been applied. The stamp waited for a snapshot, which a peer other than the parent sends after 1 s, so a name advanced one hop per second. The second seed was not traced; it passes with the fix. |
| 41164775 | Stale by 52 ms | As 42121935 below |
| 41140366 | Late start, 3.07 s | All current: on a ring of 17, one relay of the route pauses and the next is killed while a standby waits for evidence. The other path has 14 hops. Not fixed. |

Commit 43b29ce lets a stamp that waits for its version allow a new parent. In a line of 12 relays the start took up to 6.6 s, and 17 of 20 seeds failed; now none does. The minimized 41075982 fell from 3.77 to 1.52 s (0.98 s without the rule).
The rule's own gain is unchanged, 644 distances against 5,025. Sending the snapshot at once to every peer after a silence was not tried, since it would send one per link after a partition.

The million then ran on 43b29ce, seeds 42,000,000 to 42,999,999, mixed, as ten batches in 15.6 minutes on 12 shared cores: 7 failures. Each was minimized, and read only as far as the cause below.

| Seed | Violation | Cause |
| --- | --- | --- |
| 42121935 | Stale by 28 ms | All current: a one-way cut heals after the relay before it has begun to drain. Evidence was dated up to 250 ms after the last acknowledgement, which can itself be deferred by 300 ms. Commit 9f3ea06, after this run, allows 100 ms, and both stale seeds pass with it. |
| 42002537 | Late start, 3.24 s | No fault: the fastest path has 17 links, and the one within the hop limit passes the release. |
| 42290187 | Late start, 3.94 s | All current: a relay on the fastest path stalls repeatedly. This is the kind that `overload` accepted. |
| 42834622 | Late start, 3.03 s | All current: after a restart and a heal, the only link (98 ms, 5% loss) takes 1.7 s to reconnect, and its first messages are late too. |
| 42338817 | Extra restart | A release origin replaces a publisher. Its new start arrives 107 ms after its end on a link with loss, and a standby starts in between. |
| 42400582 | Extra restart | At a release relay behind a link with a blocked writer, a live name ends for 1.1 s together with another name of its origin, whose publisher is silent. Not traced further. |
| 42360053 | False end | A kill on a ring of 27, where the other path has 15 hops and passes the release. |

Allowances: `one-way-cut` 83, `flapping` 65, `overlapping-faults` 9, `release-evidence` 5, `release-detection` 5, `distant-standby` and `release-alone` none. Relays of the release had 271 false ends of their own.

Earlier failures in targeted families pass with their own seeds now, but that is chance. With 200 other seeds of the same schedules on 93596a8, `detour` 7713 failed 115 times, `short-cut` 1588 failed 7 times and 2849 failed 10 times.
23091310 and `short-cut` 3288 did not fail. No change was aimed at the former, so it stays listed as a defect.

After 9f3ea06, 500,000 more ran on a6fe28b, seeds 43,000,000 to 43,499,999: 4 failures, none of them a stale name or a reappearance. The six unfixed seeds of the million still fail there.

| Seeds | Violation | Cause |
| --- | --- | --- |
| 43074663, 43220724 | False end | A relay on the route stalls repeatedly, and the detour passes the release. |
| 43010936 | Extra restart | At a release relay: the origin of the newest of three publications drains, and the second arrives 1.5 s after the oldest, over a detour. |
| 43418372 | Late start, 3.03 s | All current: a cut heals while the announce stream of the next link is stalled. |
