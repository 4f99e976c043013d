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
