# The cost of a cold table

## Problem

The cold table of 600 relays cost [half as much again as in 0.4](standbys-at-600-relays.md), and that of `production-1000` on `tiered` took 26 s in 0.4, against a target of 10 s.

## Method

`perf record -a -g` of whole lab runs on 32 virtual cores, cut to the preload. Each figure is one profile, in core-seconds of all relays, unless it says otherwise.
Other work used up to two cores in some runs, and equal runs differ by up to 30%, so only the functions' own times show a small gain.

Two properties of these runs mislead:

- The lab's CPU time of the preload includes the start of all processes and links, about 45 core-seconds at 600 relays. Its line `preloading` comes over a second after the first start.
- This virtual machine returns free memory to its host. A fresh page then costs about 2 ms per MiB, so each MiB that a relay touches costs 2 core-seconds at 1,000 relays. Page faults were 5% of one cold table, and 13 to 22% of others.

## The regression was the takeovers' gates

| `uneven-storm`, seed 5203 | 0.4 | cd6d6e41 |
| --- | --- | --- |
| All relays, from the first start | 85 | 118 |
| From the line `preloading`: reviews | 5.7 | 14.7 |
| Live sets and stamps | 7.2 | 13.8 |
| Claims in and out | 13.4 | 11.0 |

With 2% of standbys, 300,000 takeovers wait at a gate. That expedited the stamps of most origins, and each such stamp reviewed its origin and visited all its waits.
Reviews and gates have since been changed at their source: a review covers only what an origin awaits, and a gate asks for one stamp.

All other suspects were wrong. `getClass` with `findMemberAge` took 0.44, `DoubtOutdatedMembers` 0.14, and `HandleClaimedIDs` and `relinkPublication` under 0.01.
No claim travels twice: the links of 1,000 relays carried 94 million messages, for about 90 million claims on v1.

## Changes

| Change | Case | Before | After |
| --- | --- | --- | --- |
| The replaced publication stops waiting when its successor starts (e0c792ac). | Visits per takeover, counted | 3 | 2 |
| A late claim needs evidence from after its own listing, not its origin's latest (e0c792ac). | The same, for a late claim of a busy origin | 2 | 1 |
| Both, with the prefetching below | 25% of standbys: `collectMetWaits`; `selectPublication` | 19.6; 22.4 | 7.4; 15.1 |
| A changed name is queued without its siblings, and reports are prefetched (718f5446). | The same: `reportWoken`, and the rest of `reportBatchedChanges` | 14.7 | 8.4 |
| These three together | The same: `Review` | 75.6 | 46.5 |
| Readiness compares counts first (718f5446). | 1,000 relays: `CheckCompletion` | 8.3 | 0.6 to 0.8; no gain with standbys |
| The index is sized by the live sets (718f5446). | 120,000 names: MiB that a relay allocates for it | 4.0 | 2.1; no gain in CPU time showed |
| Queued versions stay encoded, and a set grows once for them (923b74e3). | 1,000 relays: `queueVersion` | 10.2 | 0.9 |
| A watcher queues runs of indexes (fd66d495). | 1,000 relays: `queueStart` | 3.3 | 1.3 |
| Freeing prefetches records, names and index slots (7e37c11b). | 5,000 tombstones at 72 relays, µs each | 1.4 | 1.1 |

The versions arrive in the first seconds, when gateways starve. Some of the page faults that a change spares only move to the next allocation.

## Results

These builds also have all other changes of their time.

| 600 relays, `production-uneven` on `tiered`, seed 6101, alternating | Core-seconds, with the processes' start | Cold table, s |
| --- | --- | --- |
| 0.4 | 101; 131; 95 | 3.1; 4.2; 2.7 |
| cd6d6e41 | 134 | 3.9 |
| 16c989e5, and twice 34ff9a9e | 152; 140; 133 | 4.4; 3.8; 3.9 |
| 34ff9a9e without [huge pages](packet-cost.md) | 109; 118 | 3.3; 3.8 |

**The regression is not gone.** Most of the gates' cost is, but on this machine huge pages add about as much, since each one is first touched on the host.

| The same with 25% of standbys, seed 41002 | Core-seconds | Cold table, s | False ends | Excess restarts |
| --- | --- | --- | --- | --- |
| cd6d6e41 | 256 | 8.05 | 0 | 1 |
| With the changes of 718f5446 and e0c792ac alone | 240 | 8.15 | 0 | 2 |
| fd66d495, and a later build with logging | 219; 222 | 7.2; 6.9 | 0; 0 | 26; 499 |
| 7e37c11b with the fixes of both causes below | 216 | 6.5 | 0 | 0 |

The 1.3 million false ends of that seed did not recur, even at cd6d6e41. They need a table that takes over 8 s, so the margin is about a second.
The excess restarts had two causes: [equal IDs](bugs/equal-ids-restart-twice-behind-a-backlog.md) and [a reroute in the gap](bugs/second-restart-after-a-reroute-in-a-takeover.md).

| `production-1000` on `tiered`, shortened | Seed | Core-seconds | Cold table, s | False ends in it | Slowest start of the storm, s |
| --- | --- | --- | --- | --- | --- |
| cd6d6e41 | 5203 | 565 | 19.7 | 126,563 | Not run |
| 718f5446 with e0c792ac | 5203 | 454 | 14.3 | 42,510 | 2.8 |
| Also 923b74e3 and fd66d495 | 5203 | 438 | 12.9 | 1,539 | Not run |
| 7e37c11b, while other work used two cores | 6102 | 492 | 16.6 | 1,719 | 2.8 |
| 7da36252, while other work used about one | 5203 | 415 | 14.7 | 0 | 2.995 |

Only the last run passed the checker, and with no margin. Another run between 718f5446 and 7e37c11b had starts of 3.2 s, and one had 50,327 false ends.

## What stands in the way

- **10 s at 1,000 relays.** The host is full. The last 11.3 s of the fastest run had 350 core-seconds, of which 84 were the lab's, 47 page faults and about 70 QUIC and the kernel's sockets.
  Claims in and out, the announcer and the watcher took about 80 without their page faults, which is 0.7 µs per name and relay. All of a relay's work in that time was 2.2 µs, against a roofline of 0.5.
  No function of the core has over 1.3%. A name crosses a v1 link in 125 bytes and reaches the observer in 115, as moq-lite-04 requires.
- **The index doubles at once.** A storm that took the records of 1,000 relays past 49,152 spent 1.8 of their edges' 11 core-seconds on that, mostly in page faults.
- **False ends at 1,000 relays.** For the first seconds all relays are runnable. A gateway with 190 links stayed on one crowded core for 6 s and got 2 to 3% of it, while most gateways had 15 to 48%.
  Its links were suspended, and leases expired at it or behind it. The pause of its neighbors (08e2fcb1) is the only remedy so far, and the last two runs above had it.

## Not built, or not kept

| Option | Reason |
| --- | --- |
| Holding a first start while a higher ID lacks its claim | No relay can tell a contested name before that claim. Under a backlog every start would wait for the slowest claim of the storm, which makes timely starts late. A hold from an age of 3 s would spare no name that started earlier. |
| Holding a lone publication that its origin marks as a standby | The origin learns of the newer claim no sooner than the others do. |
| Prefetching only the records and names in a sweep | Built, without the index slots: 6.9 to 6.7 core-seconds at 600 relays. The kept form was measured only at 72. |
| Encoding a chain once for all its claims on v1 | All hop lists together took 1.7 of 465. |
| Classifying a run of claims by one member's age | `getClass` took 5.5 of 322 at 1,000 relays, and join times do not follow the log's order after a move. |
| Collecting more often during a table | It would only suit a machine with expensive fresh pages. |
