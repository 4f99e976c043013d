# Batching a relay's wake-ups

## Problem

In `uneven-storm`, 574 edges spent four fifths of the relays' CPU time in slices of 0.14 ms with cold caches, while the 26 gateways waited for a core.
The starts' p99 was 3,137 ms, 18 times the floor. A sleep of 20 ms in relays with fewer than 8 links had shown the lever, but it was always on,
blocked the thread, counted as lateness, and suited one graph family.

All figures are from 600 relays on one virtual machine with 32 cores, **one run each** unless stated. Its speed varied by about 15% between runs.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| How does the process sleep? | Each socket sits behind an epoll instance of its own, which mutes it. The loop's timerfd is then the only source of wake-ups, for peers, clients and timers together. | `nanosleep` stops all goroutines. Steering every packet to the routine socket loses receive offload. |
| When may it? | While starts, ends and claims exceed 500 a second. | A packet rate would also delay frames, whose cost batching was not measured to reduce. |
| When does it pay? | While the loop's timer waits for a core. That is 0.06 to 0.09 ms in a quiet mesh, and 1 to 8 ms in a storm. | The lateness of ticks needs two ticks to rise, a quarter of the storm. |
| For how long? | 64 times that wait beyond 0.15 ms, up to 24 ms. | See below. |
| Who waits less? | A relay whose batch is full sooner: 32 datagrams, or 128 KiB. | A number of links. |

With a cost c per wake-up and p paths through a relay, the sum of the delays at a given CPU time is least for intervals proportional to the square root of c/p.
A gateway has about 40 times an edge's paths and 7 times its cost, so it should wait 0.4 times as long. The limit on the datagrams gives it 10 ms against 22, without knowing its role.

The kernel's timestamps are on while the sockets are muted, so the wait is reported as acknowledgement delay, and 24 ms keeps that within QUIC's default limit.
QUIC's timers and the tick are never postponed. Other timers of the core are, and the core is told so.

## What each step gained

The first three rows lack the pause near a deadline, whose removal by itself gave 1,174 ms. Seed 5203, `tiered`.

| Factor; longest interval; full batch | Starts p99, ms | Ends beside them | An edge's wake-ups a second | Interval of edges; gateways, ms |
| --- | --- | --- | --- | --- |
| 16; 24 ms; 32 | 979 | 320 | 57 | 18; 10 |
| 128; 24 ms; 128 | 410 | 271 | 44 | 24; 24 |
| 64; 40 ms; 128 | 417 | 293 | 37 | 37; 33 |
| 64; 24 ms; 128, and starts no longer deferred behind ends | 326 | 261 | 50 | 21; 21 |
| **64; 24 ms; 32**, the same | **275** | 257 | 46 | 22; 10 |

With the code of the second and third rows, the starts took 2.4 times the floor on `flat`, 2.6 on `regional` and 2.1 on `deep`.
`production`, whose storms come at once, with and without batching: ends 276 and 312 ms, starts beside ends 516 and 631, cold table 2.8 and 4.1 s.

In one run each relay chose its variant at random, which compares the edges' CPU time to within 1%:

| Variant | Quiet mesh | Storm |
| --- | --- | --- |
| No batching and no second epoll instance, in a quarter of the relays | +0.7% | +73%, with 338 wake-ups a second instead of 45 |
| The goroutine that a timer has woken also runs the iteration that its output leaves due | -0.6% | -3.3% |

The timer that measures the wait while nothing is muted first had a fixed period of 4 ms, which added about 120 wake-ups a second to the end of each storm. Its period now doubles up to 24 ms.

`bench edge` (`announce`, `small`, `video`, `link`, `gateway`, `publishers`; three alternating trials against the same build without this work) differed by less than its spread in every row.
The median CPU time was lower in all six. The p99 of frames was 6.1 against 9.2, 3.3 against 2.6, 7.0 against 7.1, and 7.0 against 7.3 ms.
The p99 of a quiet mesh's starts was 177 to 179 ms against 180, and that of its ends 184 to 205 against 199.

## What failed

- **A factor of 16.** The wait for a core stays near 1 ms until the host is saturated, so a proportional rule settles where the gateways already starve.
  A process that is always runnable gets the cores divided by the runnable processes, and an edge that waits for a core is one of them.
- **A factor of 128 without a dead zone** gives 10 ms at the 0.08 ms of an idle host.
- **40 ms** saved few wake-ups, since QUIC's timers then end the sleep.
- **12 ms**, in a run of ten storms that alternated the settings: 599 and 1,144 ms, against 494 and 417. A full batch of 16 datagrams gave 508 and 1,031, and a factor of 24 gave 477 and 574.
- The first build spun whenever an iteration outlasted its period, and took 21 s for the cold table.
- Alternating settings within one run has a trap: storms that come 15 s or more after the first are slower with every setting (ends at 2.4 to 2.7 times the floor, not 1.5 to 1.6). The time matches the retention of ended publications, but it was not profiled.

## Two trade-offs

**Longer intervals on an overloaded host** (commit 3c7c03ec, reverted): 16 times the wait for a core, up to 100 ms. Acknowledgements left before the sleep, and QUIC's timers waited too;
without that they ended each sleep after 30 ms, and nothing changed. The settings alternated between the storms of one run. Cells are the starts' p99 in ms.

| Workload | 24 ms | Long |
| --- | --- | --- |
| 6,000 starts and 6,000 ends in 1.5 s, `tiered` | 1,357; 785 | 489, and 774 with a factor of 8 |
| 5,000 and 5,000 at once, 1,000 relays on `tiered` | 1,656; 1,378 | 956; 1,508, and 1,159; 1,454 with a limit of 50 ms |

It helps where gateways starve, and the ends were no faster. But a gateway's probe timeouts rose from about 7 a second to between 13 and 39, a paced connection would send one burst per interval,
and an expiry could wait 100 ms. It needs a negotiated acknowledgement delay first.

**A faster filter** of the wait (half of each sample instead of a quarter, and samples of at most 1 ms instead of 2) ends batching sooner.

| Workload | No batching | Kept | Faster |
| --- | --- | --- | --- |
| 4,500 ends at once, `regional` | 252; 269 | 286; 279 | 270; 264 |
| The starts of 3,800 starts and ends in 1.4 s, `tiered` | | 309; 442; 321 | 259; 586; 422 |

So **batching costs a storm of ends alone up to 8%** where the host can just serve it; two other comparisons showed no cost (273 and 273 ms) and a gain (276 and 312). The starts decided.

## Urgent output

The loop sent once per iteration, so ends and pings [waited for a round of media](bugs/urgent-output-waits-for-media.md). Not changed: up to 4,096 datagrams of a socket are
decrypted before any timer, which keeps a timeout from preceding the input that prevents it.

## What stands in the way

- The origin's own batch costs each event 12 ms (24 at p90), a quarter of the median excess over the floor. A publisher's packet cannot be told from an acknowledgement without waking for it.
- An edge now runs 0.6 ms per wake-up. Of the edges' 54 core-seconds in the storm's 4 s, 31 are the core's work per name and origin, 5 the scheduler and `epoll`, and 11 packets. No interval removes the first.
- A storm that comes at once is bound by CPU time: `production` takes 13 core-seconds with the lab, which is 0.4 s of 32 cores.
- At 1,000 relays on `tiered`, the last starts of such a storm wait for gateways that are always runnable and get a fifth of a core. A wrong guess was that the edges meanwhile review origins in vain.
  From 0.6 to 1.3 s after a second storm they took 11.3 core-seconds: 5.5 to read claims, 4.2 of those on v1 links, and 1.8 of them in the growth of the name index.
