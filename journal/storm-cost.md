# Where a storm's time goes

## Problem

The [name log](name-log.md) alone made storms no faster. With 600 relays on 32 cores, starts beside ends took 8.2 times the floor and a cold table 6 to 7 s.

## Method

`perf record -a -g` over all processes, cut to the window from a storm's first event to its p99, and the scheduler's tracepoints for one such window. Those runs shared
their host, so only their CPU times count. Latencies are from an otherwise idle host with 32 virtual EPYC cores: `production` on `regional`, shortened to 10 s.
Equal runs differ by up to 30% in the starts' p99, and the first two runs on a fresh virtual machine are slower still, since its memory has not been touched.

## Profile

Nanoseconds per relay and pair of a start and an end, with the steady load of the same window. Both columns are without the pause for throughput.

| | Before | After |
| --- | --- | --- |
| Page faults, allocation, GC | 1,500 | 760 |
| Live sets, with the ends that they cause | 1,250 | 970 |
| Decoding and applying claims | 1,110 | 810 |
| Announcer and watcher | 610 | 410 |
| Export | 290 | 230 |
| Reviews, stamps, links and node | 920 | 830 |
| QUIC and its encryption | 2,050 | 1,890 |
| Kernel UDP | 1,240 | 1,140 |
| Kernel and Go scheduling | 960 | 1,020 |
| **Relays** | 9,990 | 8,130 |
| Emulator; the lab's clients | 1,290; 1,330 | 1,250; 1,290 |

- **A storm is bound by CPU time alone.** On the idle host it takes about 15 core-seconds in the relays and 5 in the lab, and the steady load of 11.5 cores takes 8 more meanwhile.
  The target of 2.5 times the floor leaves about 12 in all. No function has over 2%, apart from three system calls.
- **A name crosses each relay once.** A link of v1 carries about 125 bytes for it, and the observer gets 115 for a start and 65 for an end. Bytes and wake-ups are half of the cost.
- **540 threads are runnable throughout.** A relay's loop ran 68 times in 0.9 s, for a median of 0.22 ms. It waited 6 ms on average after a wake-up, and 15 ms after a preemption.
  CPU time that a storm leaves is thus spent on smaller batches, at about 130 µs per wake-up with cold caches.
- **No congestion window was reached** in a storm, on a link or towards an observer. The link's own window and the pauses were.
- **The old benchmark of the core hid the cost per origin.** It published 800 names of one origin at a time, while a real storm has 8 of each of 600.

## Changes

| Change | Gain by itself |
| --- | --- |
| Logs and live sets keep a spare quarter. They had the exact size of the table, so the first storm doubled all of them. | Page faults and allocation from 1,390 to 650 ns |
| Shortcuts for a name with one publication, ANNOUNCE in one pass, a cached word in a watcher's sparse set | About 850 ns together |
| Ends on v1 are looked up in batches | Decoding and applying a deferred end: 530 to 430 ns |
| The pause for throughput begins at a lateness of 50 ms instead of 10 | Without any such pause, starts from 7.2 to 5.0 and cold from 5.0 to 4.5 s. A threshold of 1 s was no better than 50 ms. |
| Rounds of 128 KiB while the relay does not pause | At 256 KiB, cold from 4.5 to 4.3 s. No clear effect on starts. |
| Starts keep their whole window towards an overloaded peer | With no adaptive window at all, starts 4.0 against 4.3 and 5.9. |
| The heap grows to five times its live size only from a lateness of 100 ms, not 25 | Without the early pauses most relays reached 25 ms. RSS from 44 to 39 MiB. |
| A late relay expedites no stamps for a gate | `deep` with standbys loaded in 10.9 s instead of 29 s on the shared host, one run each, among other changes of stamps. |
| The searches and sets of many versions are prefetched in lockstep | Not measured alone. They were 1,400 ns of a storm with one change per version. |
| Beside overload, an origin that can ask no further peer is reviewed every 2 s, not every tick. A late relay sends no deferred end early. | Not measured alone. Reviews were 2,300 ns of that storm. |

The three cases of the overload test with 60 relays per core, one run each, had 0, 7 and 0 stale names with the later pause and no adaptive window. With the earlier settings
they had 0 and 119, and the third did not load. The final code, on a host with about 15% steal time, had 8 and 1 stale names, up to 0.3 s late, and the third case
ended because a relay took over 7 s to exit.

## Results

600 relays on the idle host, before the last three rows of the table above. 7e914c8 has one run, and this build nine with the small variations that the tables name.

| | Cold, s | Ends | Starts beside ends | RSS, MiB |
| --- | --- | --- | --- | --- |
| 7e914c8 | 5.7 | 2.0 | 7.3 | 37 |
| `regional` | 3.6 to 4.9 | 1.7 to 2.1 | 3.9 to 4.4, and twice 5.9 to 6.0 | 39 to 41 without huge pages |
| `tiered`; `flat`; one run each | 4.3; 4.1 | 1.6; 1.8 | 4.7; 4.4 | 38; 42 |
| `regional` while 30 relays restart, one run | | | 9.1 | 42 |
| `deep` with a quarter of standbys, one run with 566,000 late takeovers | 10.3 | 2.4 | 8.0 | 47 |

`BenchmarkMesh` on 8 relays and a busy host, two runs, in ns per name and relay:

| Names | Cold | Start | End | Heap, bytes per name |
| --- | --- | --- | --- | --- |
| 40,000 | 1,720; 1,810 | 1,060; 1,360 | 1,490; 1,360 | 206 |
| 1,000,000 | 1,930; 1,820 | 1,750; 2,600 | 2,920; 3,270 | 182 |

A storm's cost thus doubles at a million names. The profile shows cache misses in the origin's own live set and maps, which are not prefetched.

## Three runs against 7e914c8

600 relays with default settings on an otherwise idle 32-core virtual machine (AMD EPYC). Each run is `relaymesh lab run --binary FILE` of `fd51b78a`, with the arguments
that `go run ./bench announcements --short` passes. For each seed, `7e914c8` ran a group of one to three cases, and then `fd51b78a` ran the same group.
`production-uneven` on `flat` was not run, and no run was profiled. The stale names of `fd51b78a` are not traced. Latencies are p99 over the floor.

| Case | Build | Seed | Ends | Starts beside ends | Ends beside starts | Cold table, s | Relays' steady cores | Median RSS, MiB | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `production` on `regional` | `7e914c8` | 31901 | 2.01 | 7.19 | 2.94 | 5.97 | 12.42 | 37.53 | None |
| `production` on `regional` | `7e914c8` | 31902 | 1.94 | 6.22 | 2.89 | 5.11 | 10.49 | 37.58 | None |
| `production` on `regional` | `7e914c8` | 31903 | 2.05 | 7.08 | 3.17 | 5.18 | 10.10 | 37.46 | None |
| `production` on `regional` | `fd51b78a` | 31901 | 1.88 | 5.14 | 4.00 | 3.55 | 6.31 | 40.74 | None |
| `production` on `regional` | `fd51b78a` | 31902 | 1.76 | 4.27 | 3.14 | 3.55 | 6.26 | 41.14 | None |
| `production` on `regional` | `fd51b78a` | 31903 | 1.86 | 4.51 | 3.23 | 3.52 | 5.66 | 42.14 | None |
| `production` on `tiered` | `7e914c8` | 31901 | 1.77 | 7.37 | 2.14 | 5.73 | 7.63 | 35.77 | None |
| `production` on `tiered` | `7e914c8` | 31902 | 1.68 | 5.67 | 2.47 | 4.50 | 7.00 | 35.80 | None |
| `production` on `tiered` | `7e914c8` | 31903 | 1.62 | 6.16 | 2.64 | 4.90 | 6.70 | 35.83 | None |
| `production` on `tiered` | `fd51b78a` | 31901 | 1.57 | 4.06 | 2.71 | 3.64 | 5.61 | 37.37 | None |
| `production` on `tiered` | `fd51b78a` | 31902 | 1.60 | 4.53 | 3.12 | 3.45 | 5.42 | 38.11 | None |
| `production` on `tiered` | `fd51b78a` | 31903 | 1.69 | 3.89 | 3.50 | 2.98 | 4.66 | 38.17 | None |
| `production` on `flat` | `7e914c8` | 31901 | 2.53 | 6.57 | 3.44 | 5.64 | 9.50 | 38.36 | None |
| `production` on `flat` | `7e914c8` | 31902 | 2.15 | 6.10 | 3.19 | 5.43 | 9.50 | 38.50 | None |
| `production` on `flat` | `7e914c8` | 31903 | 2.59 | 6.81 | 3.57 | 5.23 | 8.70 | 38.45 | None |
| `production` on `flat` | `fd51b78a` | 31901 | 1.86 | 5.08 | 4.10 | 3.36 | 6.36 | 42.13 | None |
| `production` on `flat` | `fd51b78a` | 31902 | 1.89 | 4.57 | 3.62 | 5.14 | 5.66 | 43.66 | None |
| `production` on `flat` | `fd51b78a` | 31903 | 1.93 | 4.80 | 3.95 | 3.54 | 5.08 | 42.46 | None |
| `production` on `regional`, 30 relays restart | `7e914c8` | 31901 | 1.94 | 21.56 | 3.22 | 4.57 | 11.36 | 39.80 | 234,459 `missing` |
| `production` on `regional`, 30 relays restart | `7e914c8` | 31902 | 1.78 | 16.64 | 3.48 | 4.61 | 10.26 | 39.05 | 31,627 `missing` |
| `production` on `regional`, 30 relays restart | `7e914c8` | 31903 | 1.78 | 19.42 | 3.50 | 5.00 | 9.33 | 38.83 | 86,469 `missing` |
| `production` on `regional`, 30 relays restart | `fd51b78a` | 31901 | 1.86 | 9.42 | 3.07 | 3.57 | 5.89 | 42.34 | None |
| `production` on `regional`, 30 relays restart | `fd51b78a` | 31902 | 1.63 | 7.62 | 3.58 | 3.16 | 5.63 | 42.34 | None |
| `production` on `regional`, 30 relays restart | `fd51b78a` | 31903 | 1.70 | 6.91 | 3.19 | 3.15 | 5.37 | 41.18 | None |
| `production-uneven` on `tiered` | `7e914c8` | 31901 | 2.25 | 15.60 | 6.18 | 7.08 | 7.92 | 37.42 | 61 `false_end`, 61 `excess_restart`, 6,092 `missing`, 47 `stale` |
| `production-uneven` on `tiered` | `7e914c8` | 31902 | 2.56 | 16.13 | 4.58 | 5.55 | 7.52 | 37.00 | 425 `missing`, 2 `stale` |
| `production-uneven` on `tiered` | `7e914c8` | 31903 | 2.90 | 17.31 | 6.48 | 5.41 | 8.17 | 36.86 | 30 `stale` |
| `production-uneven` on `tiered` | `fd51b78a` | 31901 | 3.00 | 9.79 | 3.83 | 3.97 | 6.65 | 38.09 | 2 `stale` |
| `production-uneven` on `tiered` | `fd51b78a` | 31902 | 2.40 | 11.40 | 4.35 | 4.24 | 6.25 | 38.14 | 4 `stale` |
| `production-uneven` on `tiered` | `fd51b78a` | 31903 | 2.57 | 12.84 | 4.42 | 3.73 | 5.71 | 39.02 | 1 `stale` |
| `production-uneven` on `regional` | `7e914c8` | 31901 | 2.59 | 13.25 | 4.22 | 7.87 | 11.16 | 39.96 | 4,585 `false_end`, 4,585 `excess_restart` |
| `production-uneven` on `regional` | `7e914c8` | 31902 | 2.16 | 12.98 | 4.27 | 6.95 | 12.27 | 39.73 | None |
| `production-uneven` on `regional` | `7e914c8` | 31903 | 2.57 | 18.22 | 5.02 | 9.98 | 12.06 | 41.15 | 128,755 `false_end`, 128,752 `excess_restart`, 46,137 `missing` |
| `production-uneven` on `regional` | `fd51b78a` | 31901 | 2.31 | 9.79 | 2.71 | 4.27 | 6.57 | 41.25 | None |
| `production-uneven` on `regional` | `fd51b78a` | 31902 | 2.35 | 10.08 | 3.17 | 4.49 | 7.22 | 41.96 | None |
| `production-uneven` on `regional` | `fd51b78a` | 31903 | 2.19 | 11.08 | 2.81 | 3.92 | 6.95 | 41.14 | None |

Two runs of `production` on `regional` with seed 31900 warmed the machine and are not counted. Both passed. In the order of the columns,
`7e914c8` had 2.67, 9.77, 4.32, 8.40, 11.85 and 37.73, and then `fd51b78a` had 2.13, 5.20, 3.70, 3.99, 6.10 and 41.00.
During the first three counted runs of `7e914c8` (`production`, seed 31901), the virtual CPUs waited 47 s in all for the host, against at most 10 s in any other group.

## Not kept

| Option | Result |
| --- | --- |
| The heap on huge pages, with the receive buffers outside it | 5 to 7% less CPU time, and 2.7 MiB more RSS. No effect on latency showed in three runs. |
| A collection target of 50% | 2.7 MiB less RSS on 24 relays, still above 7e914c8, for seven more collections |
| The binary on huge pages, by `MADV_COLLAPSE` | 2% less CPU time, and all of it counts as RSS. |
| Duplicating every urgent packet on long paths | Starts 4.1 and 4.0 against 3.9 to 4.4, and the cold table 15% slower |
| Duplicating only the last packets of a flight | 10% less CPU time for a cold table, but starts 6.7 |
| Sleeping for 10 or 25 ms between the rounds of a storm | 94 relays: starts 3.6 and 5.1 against 4.0. The run queue already batches. |
| Names in wrapped v2 blocks on v1, at about half the bytes | Not built. Each claim on v1 must be an ANNOUNCE with its whole chain. |
| No deferred ends between relays with the name log | Not built. A claim that arrives after its live set has ended it needs that message, and the sender cannot tell which ones did. |

Wrong guesses: that the observers' slow start ended early on scheduling delay, and that a search without branches is always faster. It halves the cost for a list in
the cache, but serializes the misses of a cold one, which made single ends slower until the searches ran in lockstep.

## What remains

- **Gateways.** On `tiered` with uneven regions, a gateway with 94 links needs 11 times the median relay's CPU time, and the kernel gives it the same share. Its edges then time out.
- **The pause near a deadline** applies for about 3.5 s per silent publisher, on every late relay. `production-uneven` has such a publisher a third of the time. To apply it only to many
  expiries would trade timely ends for timely starts, and was not tried.
- **1,000 relays.** By the costs above, a storm of 15,000 needs about 100 core-seconds, beside a steady load of about 20 cores.

## A storm of table reports

Relays without a table count up to 18 to find that none has one. Each count changed those of all neighbors at once, so six fully linked relays sent millions
of frames (seed 960015760). Counts now leave a link at most every 25 ms, and that schedule has 220 KB of control traffic.
