# Large reroutes and overload

## Problem

Four faults failed at 600 relays: the rolling upgrade, a region's heal, paused relays and a saturated CPU. Draining 30 relays
moves a third of all routes. The simulation, run with 600 relays and 2,000 names, counted 3.5 v1 messages per relay and name
for one such batch, and 1,500 probes per relay: every relay below a drained one lost its route, withdrew it from all peers,
probed every backup, and flooded the first that was proven. A profile of real relays had 10% of its time in passes over the table.

All figures are single runs of a debug build that logged counters, on virtual hosts of 8 cores. *Short upgrade* is `upgrade`
cut to five batches, with both storms, on 12 hosts. *Four hosts* is `production` on 32 cores, where the preload saturates them.
Several changes were measured only together, as stated.

## Changes

| Change | Before | After |
| --- | --- | --- |
| Together: drain handover, urgent distances, a credit for redundant updates, windowed corrections, one review pass | Region cut: 270,967 `missing`. Simulated batch: 3.5 messages | Passed. 2.6 messages, although simulated drains exit early |
| An outdated mark is cleared when a route returns to its chain | Two batches: starts up to 4.5 s, 3 of 3 failed | Up to 1.3 s, 2 of 2 passed |
| A request for shortest routes does not renew itself | 59 of 600 origins stayed flooded for good, then 203. Seven batches: 623,445 restarts | Five batches: 227,019 restarts |
| A window of 256 KiB for every queue | Short upgrade: 227,019 restarts. Four hosts: 135 and 28,719 | 791. Four hosts: 1.1 and 71 million |
| That window for reroutes only, with fewer probes under overload | | 398. Four hosts: 0 to 245,002 |
| Peers' input waits for the overdue ends | Paused relays: 3,761 `stale` | Passed |
| Together: a longer link timeout under overload, and a yield between chunks of input | Short upgrade: 398 restarts. 50 busy processes per host: 315,261 | Passed. No restart in 3 of 3 |
| A window of 4 KiB for starts while proofs are late | Four hosts, 780 relays: 16 million and 95,000 restarts in the preload | 22,064 and 40,389. No effect at 600 relays |
| Together: corrections before first claims, no shortening under overload, and the window above from a proof age of 2 s, not 1.5 s | Four hosts: 8 of 10 runs failed | 6 of 6 passed, with fewer such groups running at the time |

The resumed relay that was late had delivered one congestion window of ends per turn on the CPU, about every 100 ms, because its
own links kept it and its neighbours busy. The collapse under busy processes began when one starved gateway's link was
suspended, and a region rerouted.

A draining relay first passed proofs from before its drain. The simulation then found a broadcast that was shown 5.8 s after
a pause had made it unreachable, so it now renews no lease at all.

## Four gateways at once

`upgrade` on 24 hosts passed at e77c7df, and failed at 0fadb8e with 47,613 restarts and 16 late starts. All were in one region, after
the batch at 45 s, which drains four gateways. That region's trees count to infinity for more than 1.5 s. The draining relays then withdrew
in the middle of the handover, routes of 16 hops appeared, and those caused requests for shortest routes. Runs of the first 52 s on 24 hosts:

| Variant | Restarts | Longest start, s | Origins with a request |
| --- | --- | --- | --- |
| 0fadb8e, with a probe when a lost route returns | 10; 0 | 2.1; 2.0 | 6 |
| Routes of 12 hops or more are shortened under overload too | 0; 0 | 1.8; 1.8 | |
| Also Babel's feasibility condition, with a hold of 150 ms instead of sequence numbers | 170,099; 15,567; 0 | 6.5 in the first | 181 in the first |
| Instead, 64 urgent distance frames a tick, not 16 | 7,018; 0 | 4.8; 3.0 | 143; 27 |
| The same, and the handover lasts up to 2.25 s, not 1.5 s | 0; 0. In two whole runs: 0; 16 | 2.0; 2.3. In those: 1.8; 3.4 | 2; 1 |
| **The same, and feasibility, without taking a relay in its hold for a child** | 0; 0 | 1.4; 1.7 | |

The variants ran on two different groups of hosts, so the frame limit is not shown to help. During a hold a relay reported
no path, which makes it every peer's child; that flood is why feasibility lost at first. Applied to all failures, the last variant had 3 late starts in 300,000
simulated schedules, so it applies only while a relay drains.

## Starts during a reroute

`upgrade` still had a few late starts on 24 hosts. In the simulation, with 600 relays, 900 names and no limit on CPU time, the batch at 45 s converged in
0.75 s, so the trees were not the cause. On 12 hosts that batch moves about 8 million routes in 2.4 GB of v1 messages, which is near one replacement per route.
Its busiest relays had 40,000 urgent updates queued and sent 700 a tick. They were in the 4 KiB window for late proofs, for three wrong reasons:

- A chain that a reroute had just reached, and that had no proof yet, counted as late.
- So did any long chain, whose proofs wait 125 ms a hop on average: 12 hops exceed 2 s on an idle mesh.
- Corrections of new publications were in that window too, although they hold back the proofs.

All three are fixed, and backups of ordinary starts no longer wait behind those of a reroute. These were measured only together:

| Workload | Before | After |
| --- | --- | --- |
| That batch 2 s after the preload, when all 40,000 publications count as new; 12 hosts | 51 late starts; none; 99,677 | 83,528; none; none |
| The batches at 37 and 45 s; 24 hosts | See above | Two runs passed; longest start 1.6 and 1.1 s |

The first row shows no gain: a start there waits behind 40,000 corrections of equal priority, on a saturated host.

| Change | Workload | Before | After |
| --- | --- | --- | --- |
| Always release 32 backups of starts a tick. Not kept: only a backlog of up to 32 is released. | 800 relays on 32 cores; p99 of 5,000 starts in ms, alternating | 4,081; 2,611; 2,258 | 6,631; 3,845; 3,427 |
| A backlog that overload has held for 3 s releases 64 updates, not 1,024. All links together had sent 12 million, more than the storm. | 684 relays on 26 cores; the same | 2,631; 4,035 | 2,412; 3,166 |
| The window for late proofs is 20,000 bytes, not 4 KiB, which only a heartbeat reopens | The same | 2,412; 3,166 | 2,230; 2,647 |
| The same at 32 KiB, the least ordinary window. Kept. | 768 relays on 26 cores; restarts | 121,074; 0 | 38,481; 356 |
| | Late starts in those runs | 924,099; 423,238 | 548,341; 237,581 |

Reading that code showed a leak. During an endless storm a link released 1,024 backups in 3 s, and each queued one kept its record from being
freed. Above about 340 starts a second the tombstones grew without limit. A release now takes at least 1/64 of the backlog.

A resumed relay's last 19 ends once arrived 600 ms after the other 40,000. A QUIC write returns while the library still buffers its last
packet, and the peers' input then took the CPU. That input now waits 50 ms longer. The first guess, a round-trip sample inflated by the pause,
was wrong: such a sample delayed one relay by about 100 ms.

## What did not work

- A lower priority for bulk input, by waiting on a pipe for the scheduler's next network poll after each 16 KiB. On four hosts it cut
  the preload's restarts from 1.4 million to 24,000 with large windows. It also starved gateways: 6.4 million restarts under
  busy processes, and 49,000 with raw system calls.
- A flag by which a child that only found a faster parent declines that parent's older claims. The short upgrade did not
  improve (24,283 and 26,690 restarts), and the tail of a saturated preload grew from about 9 s to 15-22 s.
- Larger windows in general (48 KiB least, 250 ms target): 2,416 to 276,236 restarts in the preload.
- Keeping a subscription while the link has unread claims closes a real gap, but showed no gain by itself.

## Considered and not built

- No backups for old publications. They are 1.7 of 2.7 claims, but they carry the ends of a storm around a dead gateway a second before its links time out.
- A link-state protocol for the trees. It has no count to infinity, which the trees still have after a crash, but it would not link with earlier builds.
- A barrier per chain instead of per link. One correction delays all of a link's proofs by its backlog, which is why
  routes are not shortened under overload.
