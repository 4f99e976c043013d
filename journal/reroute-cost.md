# The cost of drains and failures

## Problem

Version 0.4 had late starts in `upgrade` on `flat`, and in three of the eight `peak-*` scenarios. The suspects were in routing: claims that are sent again
per name on v1, parents that change several times, and reroutes that precede new starts.

*Short upgrade* is `production` on `flat`, all v1, with two or three batches of 30 relays 8 s apart, and each storm 0.5 s after the start of a batch. All lab figures are single runs at 600 relays on 32 cores.

## What a batch costs

A build with counters gave these means per relay for one batch (short upgrade, seed 7104, 45 relays sampled):

| Work | Count |
| --- | --- |
| Distance entries received | 2,900, of which 520 for the trees of the draining relays |
| Changes of supplier | 260 |
| Routes moved | 13,100 |
| Claims by ID for those | 6,600, of which 3,200 move to a better parent, mostly a relay that has returned |
| Full reviews | 2,000 |
| Transmissions for urgent distances alone; for urgent stamps, with or without distances | 106; 675 |

In the nine seconds of a batch with its storm the relays took 127 core-seconds. Claims in and out had 9.9 of them, including the storm and 30 whole tables. `HandleDistance` had 1.4 and `reviewTree` 1.0.
Live sets and stamps had 23, and QUIC, the kernel's network stack and scheduling 50. **Routing is a tenth of a batch.** Between relays of 0.4 and later a v1 link carries
the same IDs and moves as v2, so only peers of 0.3 get a name again.

## Why starts were late

| Scenario | Build | Result |
| --- | --- | --- |
| Short upgrade, three batches | cd6d6e41 | Passed. The slowest start took 1.9 s. |
| Short upgrade, two batches, seed 7104 | With batched wake-ups; four runs of different builds | Passed. The slowest start took 0.9 to 1.0 s. |
| `peak-region-restarted` | cd6d6e41 with [fewer reviews](origin-reviews.md) | Passed |
| `peak-relays-paused`, seed 32004 | With batched wake-ups | 217 late starts |
| `peak-origin-killed`, seed 32004 | The same | 6,020 late starts, with the relays on 9 of 32 cores |
| The same | Without the pause before a burst of expiries | Passed |
| `peak-relays-paused`, `peak-origin-killed` and `peak-loss`, seed 32004 | b5f0fd1e | Passed. The slowest start after the fault took 2.4, 1.0 and 0.6 s. |

The late starts began 1.8 s after the fault, and arrived after 13 s. That was first taken for trees that converge slowly. But the death of one edge changes few trees,
and the interval is that from two seconds before the dead origin's expiry until its ends have left. Bulk work paused for 1 s per hop in it, whatever the load. 08e2fcb1 ends that.

## Changes

| Change | Before | After |
| --- | --- | --- |
| A relay that loses its path to a draining origin without live publications waits for a later stamp, or for a path from the restarted origin (88ce5eb6). Distance entries at the exit of one of 40 relays, in virtual time. | 3,520 | 154 |
| The same in the short upgrade: `HandleDistance` in core-seconds. Packets, the relays' CPU time and starts show no gain. | 1.39 | 1.15 |
| Not kept: one expedite request for a batch of claims, instead of a second one 500 ms later. Packets per link in the two phases of the short upgrade, together with the rule above. | 602; 641 | 588; 657 |

The drain of that relay takes 447 entries, so its exit was most of the routing. At 600 relays it is a fifth of the entries, since a batch also moves a third of all routes twice.
If a transit link to such an origin really fails, the new path waits for a stamp, which a link outside the tree carries once a second. Only the backlog of an ended track can then be waiting.

The rule made the hold needless in the schedule that measured it: 544 entries with and without. That schedule now kills the origin and resets its sessions: 587 with the hold, 1,964 without.

## What remains

- **The whole `upgrade` on `flat` still failed** at 7e37c11b, with seed 7104, on a second machine that lost 25% of its CPU time: 23,089 late starts, against 972,024 in 0.4.
  The first are at a relay that was stopped at 45 s, and showed the names from 47.5 s on only at 50.6 to 50.8 s. That suggests its table, not a reroute. The others were not traced.
  In the short upgrade on 32 whole cores, the table of a restarted relay takes at most 1.1 s.
- **`peak-relays-paused` with seed 6203 had 7 late starts** on that machine, against 112. They began between 11.07 and 11.32 s, and all appeared at 14.43 s at one gateway that had
  not been paused. That is when the pause for the expired origins would end, but the cause is not shown.
- **An origin that dies with live publications still causes a count to infinity,** until its stamps have stopped for 1.25 s. With 40 relays that is 3,500 to 4,500 entries in about 1 s.
  The rule above would delay the frames of live broadcasts whenever a transit relay drains in the same batch, so it does not apply. A limit on the changes of parent between two stamps was
  not tried. It would not stop a loop that has formed from counting.
- **A saturated v1 mesh still delays starts behind reroutes.** `TestLateStartsPassTheReroutesOfARollingRestart` remains an expected failure.
- The simulation of this topology with 600 origins needed 2.4 GB, and had not reached its first second after 46 s of CPU time. Counters in the lab were faster.
