# CPU time in storms

## Problem

On one machine the storms of `production` wait for processors: the p99 of 5,000 ends was 800 to 900 ms, against a floor of 179.
A profile of 1.2 s around that storm had 34 core-seconds: 26 in the relays, 5.7 in the clients and 2.3 in the link emulator.
The table's part was mostly cache and TLB misses, one after another: hash slot, record, name, row. Page faults took 1.3.

All figures are from a 32-core virtual machine (AMD EPYC), whose speed drifts by up to 40%.

## Changes that were kept

Core-seconds of all relays in the functions concerned, from one profile before and one after all changes. "Cold" is the
first 6 s of the preload, 190 core-seconds. The unchanged QUIC connection loop took 4.6 and 5.0 in the two storms.

| Change | Functions | Storm | Cold |
| --- | --- | --- | --- |
| Load the slots, records, rows and names of 32 v1 messages before applying them | Receiving v1, without `encodeEnd` | 3.87 to 2.48 | |
| The same for the indexes of a v2 message | Receiving v2 indexes, without `encodeEnd` | 1.21 to 0.83 | |
| The same for 32 entries of a link's queue | `appendUpdates` | 1.34 to 0.91 | 5.4 to 6.7 |
| Reuse the chunk of encoded ends once no watcher reads it | `encodeEnd` | 0.78 to 0.14 | |
| Queues double, where `append` grows by a quarter | `enqueue` | 0.38 to 0.28 | 5.3 to 1.6 |
| The name index rehashes in record order | `addName` | | 6.1 to 1.6 |
| Dense sets for watchers of all names | The sets; in "Cold", `queueStart` | 0.22 to 0.08 | 2.0 to 1.1 |
| One idle goroutine for announce output | Stack growth | 0.37 to 0.12 | 2.0 to 1.3 |

The cold column overstates the gains. The table's own page faults, which did not change, took 5.4 in the first run and 1.2 in the
second; probably the host had to supply the pages the first time. The second run also got further in those 6 s.

`go test ./internal/node -run '^$' -bench Mesh -benchtime 1x`, which has no watchers, in ns per relay and broadcast; three alternating rounds:

| Commit | v1 end | v2 end | v1 start | v2 start |
| --- | --- | --- | --- | --- |
| dd9efb6, before | 620, 823, 718 | 344, 341, 385 | 542, 618, 713 | 477, 724, 659 |
| cc9f5ae, queues and rehashing | 756, 777, 748 | 310, 377, 350 | 506, 678, 549 | 446, 512, 528 |
| 43e66b6, with the batched loads | 358, 405, 375 | 283, 278, 258 | 490, 502, 637 | 510, 561, 602 |

So the batched loads halve a v1 end, and cost a v2 start about a tenth there, since its records are still in the cache.

`production` at 3703188 without and with all of the changes, alternating; p99 in ms. The machine became faster after the third run,
so the second pair overstates the gain.

| Series | Without | With |
| --- | --- | --- |
| 5,000 ends | 970, 833, 555 | 659, 538, 454 |
| 5,000 starts, beside 5,000 ends | 1,664, 1,675, 1,073 | 1,424, 920, 872 |
| Those ends | 1,351, 1,234, 965 | 1,120, 776, 733 |
| Cold table | 5,431, 5,484, 4,101 | 4,850, 5,151, 3,251 |
| Median RSS after the storm, MiB | 31.3, 31.5, 31.2 | 31.4, 31.4, 31.3 |

The second run without the changes failed its check, with 88 restarts during the preload.

## Not kept

| Change | Without | With |
| --- | --- | --- |
| Batched loads for a frame's proofs; core-seconds in the storm | 0.73 | 0.69. The lookups in Go's map still took 0.32. |
| The same before `maintainChains` | 0.41 | 0.32 |
| Both, and before `TakeProofs`; steady CPU time, each variant on half the relays | 1 | 0.98, within the noise |
| At most 8 processors for the clients in a storm; p50 and p99 of 5,000 ends | 303, 334 and 568, 660 | 383, 425 and 600, 645 |
| A pause of 20 ms after each write of 0.5 to 32 KiB to a watcher, for fewer packets; the same | the same runs | 345, 380 and 701, 731. Both runs had restarts during the preload. |

## What remains

The profile is flat. Of the relays' 25 core-seconds in the second profile, quic-go and its socket calls have 11.8, Go's scheduler and
monitor thread 3.5, receiving and encoding announcements 4.6, proofs and ticks 1.6, and `reviewRecords` 1.2 (0.35 and 0.46 in two other profiles).
Most of the last is spent on the rows of tombstones. Steady churn alone takes 15 of the 32 cores, and its [bound on this library](steady-cpu.md#the-bound) is 9.
