# Protecting ends without holding starts

A late relay pauses its bulk work, so that ends and stamps find a short run queue ([the first design](overload.md)). At cd6d6e41 the starts of `uneven-storm` had a p99 of 3,137 ms, 18 times the floor,
beside cores that were often idle. Any lease within 2 s of its expiry selected the strict pause, and with 4% of silent departures one always is.

Figures are single runs on 32 cores unless stated. A log line per tick and relay recorded the lateness and which condition held. The *overload cases* have 120 relays on 2 cores: long names with
a partition, silent departures in a storm, and a rolling upgrade. Eight ran side by side, also with 150 or 170 relays. Other work changed the relays' cost meanwhile, so only the runs of one batch compare well.

## What each change gains

| Change | Without | With |
| --- | --- | --- |
| No pause for a silent publisher, none without a deadline, and no deferral of starts behind a storm of ends (dd0be864). The three were not measured apart at full size. | `uneven-storm`: 3,137 ms, failed | 1,174 ms, passed. No stamp was late in that storm. |
| An overloaded relay uses the whole expiry lead of 750 ms. | Stale names in 2 of 5 overload runs: 2 and 1, both at hubs | None in 8 runs |
| Under a backlog, a round with a tick or an end leaves out its bulk work. | Long names on 170 relays: 8 stale | 1 and 0. That is weak evidence. |
| A relay pauses beside an overloaded peer that has missed a heartbeat. | False ends in the cold table of 1,000 relays: 42,510 and 1,539 | 0. Another machine had none either. |
| The 1 s pause before a partition expires is left out on an idle host. | Late starts: 4,682 in `peak-region-cut`, 6,020 in `peak-origin-killed` | None in `peak-region-cut`. `peak-origin-killed` passed without that pause, and was not run with the final condition. |
| A relay pauses for another one only on a saturated host. | 36 relays with [imitated steal time](bugs/pause-for-another-host.md): 5,831 ms | 1,014 ms |

`FindExpiries` no longer renews leases from the marks of moves, which scanned an origin's log once per cohort. It reads the log once, and only for an unreachable origin while marks exist. That was not timed.

## What failed

- **The pause for the stamps alone, with the old lead.** A hub with 20 links and a peak of 80 ms had no lead at all, since the estimate is rounded down to ticks. The old pause had hidden that.
- **Lateness and a backlog of claims as the condition of the 1 s pause** (08e2fcb1, replaced by c705dab7). `peak-region-cut` passed, but long names on 170 relays had 10,514 to 144,562 stale names in five runs, where cd6d6e41 had none.
  Relays without a backlog of their own are most of a host's load. Lateness was the wrong signal in both directions, and the processors' idle time answers the actual question.
- **Saturation alone as that condition** (c705dab7): 984 late starts in `peak-region-cut`, and 199 once the first reading, which covers the cold table, was ignored. The probable cause is that the distances of the cut fill the processors for a tick. The relay must now be late too.
- **Counting the names of reachable origins with late stamps towards that pause:** 0, 0 and 11 stale names on 170 relays, against 0 without.
- **No 1 s pause at all.** It passed twice, in a batch whose storm had ended before the partition expired, with ends of up to 4,956 ms against 4,531.
- **No pause for queued ends:** 0 and 1 stale names on 170 relays. It stays, although the end of a takeover sets it off in a cold table.
- **One log file for 600 processes.** That run of `peak-region-cut` had 1.6 million false ends. With a file per process, and with the batching of wake-ups, it had none. The two causes were not separated.

## What stays

| Rule | Reason |
| --- | --- |
| `linksPerStormTick` | Two runs of silent departures on 170 relays passed without it. They cannot produce its case, a storm that begins at the expiry, which its test does. |
| `forwardLeases` | One run without it passed and one failed, as did those with it. That confirms nothing. |
| The budget of visits | The next round follows at once, so it adds latency only during a pause. |

## Ends beside starts

Deleting the deferral of starts was wrong for a storm that comes at once: the ends of `production` beside its starts took 2.7 times the floor, against 2.2 for version 0.4.
Four meshes of 150 relays on 8 cores each ran side by side, with three storms of 5,000 ends and 5,000 starts. Cells are the p99 over the floor.

| Deferral | Ends | Starts |
| --- | --- | --- |
| None (dd0be864) | 2.04; 2.18; 2.09 | 3.33; 2.44; 2.44 |
| 100 ms from 64 ends | 1.91; 1.72; 1.83 | 3.26; 3.05; 3.28 |
| 100 ms from 512 ends | 1.89; 1.86; 1.85 | 2.49; 2.86; 2.67 |
| **200 ms from 512 ends** | 1.44; 1.50; 1.45 | 4.39; 3.08; 2.88 |

Ends come first, so 200 ms were kept. The ends must arrive within 100 ms, and `uneven-storm` has about 250 in that time, or more after a stall.
With a threshold of 512 its starts took 2.8 times the floor, in a run that other work disturbed. With 1,024, which was kept, they took 1.3 times.
In the second storm of `peak-region-cut` on 600 relays, ends and starts took, with 512, 1.7 and 3.5 times the floor, against 2.4 and 2.8 without the deferral, and 1.9 and 4.2 at cd6d6e41 with another seed.
With 1,024, `production` had 1.6 times the floor for its ends, alone and beside starts, and 3.1 for the starts.

## What stands in the way

- **Starts beside ends miss twice the floor with any order.** Without the deferral they took 2.4 times or more, and the ends over 2. Both wait for the same cores, so only less CPU time per name helps. With the deferral, 200 ms and the floor alone exceed the target.
- **Beyond the overload cases, more names are stale than before.** At their own size the final rules had no stale name, false end or reappearance in five runs, like cd6d6e41 in three.
  With 170 relays, long names had 9, 12 and 37 stale names, up to 0.54 s late. Builds with nearly the same rules had 0 to 21 in seven runs, and cd6d6e41 had none in three. One of three such upgrades of 150 relays had 72, 13 ms late, and cd6d6e41 none of two.
  The stale names that were examined had left just before the partition, and expired with their origins' tables. Up to 890,000 ends were then written within a second, against 685,000 to 771,000 for cd6d6e41, whose constant pause had started fewer names.
  The next section traces them.

## Stale names beyond the overload cases

[A later trace](ends-on-a-saturated-host.md) found the causes. Long names on 170 relays were run with a log line per tick, expiring cohort and drained queue. Two names had fallen silent 0.5 and 0.65 s before the cut, and were stale inside the region that was cut off.

- **The lead rarely applies.** Nearly every relay had 750 ms, yet the median lease expired at an age of about 4.6 s. More than half of the lost names expired while their origin still had a path, probably because distances are bulk work.
  For many others, a late stamp had arrived up to a second after the cut, and restarted the 3.5 s of `OriginTimeout`.
- **The ends then wait for the CPU.** The other 142 relays write their ends at the same moment. A relay of that region noticed an expiry up to 1.3 s late, and needed up to 1.5 s to drain its queue.

| Build | Stale names, one run per figure |
| --- | --- |
| cd6d6e41; version 0.4 | 0, 0, 0; 0, 0 |
| 60efa066, three of them with the log | 9, 12, 3,467, 19, 8, 6, 4 |
| A watcher's fault ends ordered by their last evidence | 14, 28. The ends ahead of the two names had older evidence, or the names had not yet expired. |
| That, with a pause for silent publishers on a saturated host | 1, 2 |
| That order, with the old pause from a lateness of 50 ms | 0, and 15 together with the next row |
| That order, and origins with a path whose stamps have stopped count towards the 1 s pause | 0, 0, 3, 11, 21. It also paused in the storm before the cut. |
| The last without the order | 0, 16, 22, 35, 107,601, 171,311 |
| That, with a lead for such origins too | 12, 3,365, 105,649 |
| The order, with all late stamps counted towards the 1 s pause | 4, 5. Without the conditions of saturation and lateness 1, and 0 if queued ends also stop all bulk work. |
| The order, with an `OriginTimeout` of 3 s | 160,277, and 90,687 false ends |
| [Short rounds during the 1 s pauses](bugs/bulk-round-just-before-an-expiry.md), kept for another failure | 19, 41, 1,609, 6,664; in the next batch 0, 5, 6, 6 beside 4, 6, 8 without |

Other work shared the machine, and the runs on its four busiest cores are left out. None of these was clearly better, so only the last was kept.
With it, two upgrades of 150 relays had 1 and 3 stale names. The only such run of version 0.4 was invalid.
A fix for the late stamp must not shorten the time that a cut of 2 s leaves for the recovery.
