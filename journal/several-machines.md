# 600 relays on several machines

## Problem

One machine cannot give 600 relays the CPU that they need in a storm, and `lab run --hosts` had only run on loopback.

## Method

Twelve virtual machines with 8 cores (AMD EPYC) and 32 GiB each ran one region of 50 relays each. They were joined by
tunnels, which use the machines' cores and add a round trip of about 3 ms that the floor does not include. Processor speed
can differ between machines by up to a factor of 2. Two such groups were used. `net.core.rmem_max` and `wmem_max` were 8 MiB.

Every row is one run of `relaymesh lab run SCENARIO --hosts ... --host-index N`, followed by `lab check` on all histories.
Old and new commits were not alternated, so small differences mean nothing. The clock error was 2.2 to 3.9 ms.
The default sample was 35,130 subscriptions at ee221f9, and 9,405 afterwards.

## `production`

p99 in ms, with the ratio to the floor of 179 ms. All runs passed, with no restart and no lost or duplicated frame.

| Commit | `v1_share` | 5,000 ends | Turnover: ends | Turnover: starts | Steady ends | Cold table | RSS MiB, median / max | Relay cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ee221f9 | 0 | 363 (2.03) | 533 | 649 | 220 | 2,810 | 36 / 77 | 27-31 |
| ee221f9 | 0.5 | 381 (2.13) | 543 | 667 | 228 | 2,914 | 36 / 81 | 28-32 |
| ee221f9 | 1 | 396 (2.22) | 553 | 741 | 260 | 3,626 | 36 / 75 | 28-33 |
| c036784, with batching | 0 | 316 (1.77) | 510 | 593 | 382 | 1,853 | 34 / 47 | 22-25 |
| c036784, with batching | 0.5 | 316 (1.77) | 475 | 598 | 391 | 2,104 | 35 / 47 | 23-25 |
| f5f4a3a | 0 | 317 (1.78) | 474 | 569 | 195 | 1,873 | 34 / 46 | 22-29 |
| f5f4a3a | 0.5 | 336 (1.88) | 512 | 659 | 249 | 2,062 | 35 / 49 | 24-31 |
| f5f4a3a | 1 | 352 (1.97) | 544 | 700 | 247 | 2,136 | 35 / 49 | 23-27 |
| f01ffc9 | 0 | 286 (1.60) | 479 | 559 | 217 | 1,955 | 34 / 48 | 23-25 |
| f01ffc9 | 0.5 | 326 (1.83) | 452 | 553 | 268 | 1,969 | 34 / 47 | 23-26 |
| f01ffc9 | 1 | 317 (1.78) | 455 | 538 | 250 | 2,242 | 35 / 49 | 23-26 |

The lab itself took another 10 to 13 cores.

## Faults at the peak

The verdict, and the p99 of the storm's ends in ms. A p99 near 4 s matches lease expiry: presumably more than 1% of the
ends were lost with the fault.

| Scenario | ee221f9 | 08a28f3 | f5f4a3a | f01ffc9 |
| --- | --- | --- | --- | --- |
| `peak-gateway-killed` | Passed, 440 | | Passed, 436 | |
| `peak-origin-killed` | Passed, 4,327 | | Passed, 363 | |
| `peak-loss` | Passed, 402 | | Passed, 392 | |
| `peak-link-capped` | Passed, 398 | | Passed, 352 | |
| `peak-region-restarted` | 716 `missing`, 4,094 | Passed, 3,821 | Passed, 672 | |
| `peak-region-cut` | 653,924 `missing`, 4,156 | 77,026 `missing`, 4,169 | 210,528 `missing`, 4,183 | 298,831 `missing`, 4,130 |
| `peak-relays-paused` | 4 `reappearance`, 2,799 `stale`, 3 `missing`, 1,372 | 2 `reappearance`, 1,495 `stale`, 1,576 | Two runs: 10 `missing`, 1,576; 974 `stale`, 1,623 | 11 `missing`, 1,606 |

- In the one reappearance that was traced, a resumed relay ended its expired table 1.4 s after the resume, and then
  announced a name whose publisher had left 0.4 s earlier. No run since the fix in 5ac8a42 has had one.
- The `stale` lines that were read are resumed relays that needed more than their 1 s to deliver the ends.
- After the heal of a region, its 50 relays load the whole table on 8 cores, and miss the limit of 3 s.
- The `missing` lines that were read in `peak-relays-paused` are single starts that took 3.0 to 3.7 s.

## Rolling upgrade

| Run | Result |
| --- | --- |
| `upgrade`, 5ac8a42: batches of 30 every 8 s | Failed: 3,115,981 `missing`, 81 `excess_restart`, 17 `stale`, and one event 1.9 s late, which makes the run invalid. 4,481,083 restarts and 173 lost frames where none were expected (44.6 million and 569 in all). No reappearance or duplicated frame. |
| `production` for 50 s with `republish`, f5f4a3a: 30 relays in batches of 6 every 8 s | Passed: no unexpected restart, no lost or duplicated frame. Storm ends 341 ms. |

In the failed run the relays took 54 to 68 of the 96 cores and the lab 13, besides the tunnels; in the other, 29 to 37 and 12.
Overload is the likely cause, but the runs also differ in length and in the initial `v1_share`, so this is not established.

## Subscribers

| `--subscribe-sample` | Commit | Subscriptions | Result |
| --- | --- | --- | --- |
| 0.1 | 5ac8a42 | 201,821 on 600 sessions | Passed. Storm ends 571 ms, turnover starts 1,236 ms, RSS 45 / 177 MiB, 44-48 relay cores. |
| 0.25 | 5ac8a42 | 501,329 on 600 sessions | 2,765 `excess_restart`, the first in the preload, and 2 stalled subscribe events. Storm ends 1,125 ms, RSS 57 / 324 MiB. No lost frame. |
| 1 | c036784 | | The preload did not finish in 90 s. |
| 1, `--frame-interval 30s` | 08a28f3 | | The preload did not finish in 60 s; the two machines inspected had no idle CPU. |

## Real faults

`production` with ten storms of 1,000 ends from 8 s to 12.5 s.

| Fault | Commit | Result |
| --- | --- | --- |
| One machine partitioned from 5.3 s to 11.3 s | 5ac8a42 | 159,964 `missing`, the first 3 s after the heal; no other kind. The partition was timed with UDP probes and added to the trace as `cut` and `heal` for the check. |
| One machine's processes killed without closing connections, at 5.1 s | 5ac8a42 | 114 `missing`: starts that took up to 4.5 s in the lines read. 11,665 restarts of names with a live publisher. |
| The same during the storms | f5f4a3a | 49,348 `stale`, 550 `never_published`, 140 `missing`; not a valid check, see below. |
| The same at 9.1 s, with the recorder fixed | f01ffc9 | 34 `missing`; no other kind. 2 restarts of names with a live publisher. |

The third run found a defect in the lab. The recorder wrote nothing during storms, so the lost host's history ended at
7.8 s although the host still published at 8.9 s, and the checker assumes at most 1 s. With several hosts the recorder now
keeps writing. The cost of that in a storm was not measured; the tables above are from before it.

## After the work on large reroutes

[large-reroutes.md](large-reroutes.md) has the changes. Up to four groups of hosts ran at the same time. With 24 hosts a region spans two,
so some of its links cross the tunnels too.

### CPU time is the bound

p99 over the floor's p99 in an all-v2 mesh:

| Relays per core | Run | Ends | Starts beside ends |
| --- | --- | --- | --- |
| 18.8 | One machine, 0fadb8e | 3.9 | 7.7 |
| 6.3 | 12 hosts, 0fadb8e | 1.57 | 2.9 |
| 3.1 | 24 hosts, 0fadb8e | 1.24 | 1.7 |
| 1.3 | 120 relays on 12 hosts, one run of a development build | 1.06 | 1.08 |

With enough CPU time the protocol is at the floor. The last row also has fewer hops, so it does not show what 600 relays would reach.

### Peaks on 12 hosts

Every run at 0fadb8e passed, three of each of the eight. At 1832619 one run of `peak-relays-paused` failed and the other 23 passed: one resumed relay on a
saturated host had written 25,000 of its 40,000 ends when the 600 ms ran out, and then got its peers' tables (1,792 `stale`, 112 `missing`). The wait is now 1 s.
That did not help: at 31fd905 two runs of three failed (4,245 and 6 `stale`), and the other 21 passed. In both, one relay delivered only about 1,000 ends per 100 ms
although it read no peer. Its host was presumably saturated by the other relays; that was not measured. On 24 hosts three runs of three passed.

With `--cpu-load 50`, not 16, three runs of three had no restart but 9,030 to 25,812 starts of up to 4.7 s, shortly before 69b8055.

### `upgrade`

| Commit | Hosts | Result |
| --- | --- | --- |
| a861b4a | 12 | 1,230,301 restarts, 1.3 million late starts, 171 lost frames |
| f8e00c0 | 12 | 2,953,638 restarts: requests for shortest routes renewed themselves |
| e77c7df | 24 | Passed |
| Shortly before 49691af, with `--v1-binary` from `baseline` | 24 | 144,447 restarts, 78,364 late starts. 5 starts preceded their `publish` by 3.4 ms after 200 s, beyond the clock error of 3.0 ms; the lab now measures the drift. |
| 0fadb8e | 24 | 47,613 restarts, 16 late starts |
| 1832619 | 24 | One passed. One had 16 restarts and 42 late starts. |
| Shortly before 31fd905 | 24 | Passed |
| 31fd905 | 24 | One had 159 restarts and 3 late starts. One had 2 late starts. |
| 31fd905 | 48 | Passed. The longest start took 1.0 s. |
| f1045cc before its last changes; 05c7ba5, both with `--v1-binary` from `baseline` | 24 | 115,204; 783,835 restarts |
| 0aa721c, 05c7ba5 and 22dd802 | 24 | [Marginal with each](unresponsive-links.md#decision). The late starts that were read followed the batch at 45 s. |

### 2 million subscriptions

| Commit | Hosts | Settings | Result |
| --- | --- | --- | --- |
| 5771709 | 48 | The defaults | No preload in 90 s; 102 million restarts; the median host at 98% CPU |
| 1832619 | 24 | `GOMAXPROCS=4`, a frame every 10 s | No preload in 60 s; 53 million restarts |

Neither was profiled. The guess is that subscriptions, which all arrive with the cold table, delay proofs at the gateways, and that each restart
then repeats them. Announcements precede media on the wire, but not on the CPU, and nothing paces a relay's new upstream subscriptions.

## At 0aa721c

[subscriptions.md](subscriptions.md) has the work that made all subscriptions pass, and the docs have the medians. Storm ends and turnover starts, p99 in ms:

| Run | Hosts | Results |
| --- | --- | --- |
| `production`, all v2 | 24 | 281 and 356; 210 and 335; 222 and 315 |
| `production`, 50% v1 | 24 | 254 and 424; 246 and 485; 234 and 334 |
| `upgrade` | 24 | Both passed. The longest start took 1.4 and 2.3 s. One frame was lost in the second, by a disturbed subscriber. |
| `peak-relays-paused` | 12 | 795 `stale`; passed; 4 `stale`. The late ends that were read took 1.02 to 1.32 s after the resume. |
| `upgrade` with `baseline` as v1 | 24 | No result: the hosts were released before its check had finished. |

On 12 hosts the reroute around the paused relays keeps a host saturated until they resume, and a fair share is then a sixth of a core. Only 5,000 of its
40,000 ends are real, but it cannot know which before it has read its peers. Reading them first, and ending the rest only if no proof follows, was
considered and not built: it would delay ends that are already overdue.

The [audit's](audit.md#earlier-audits) trace in which three gateways pause in a storm fails on 4 hosts, at 9 relays per core. On 12 hosts, without the audit's own clients,
it passed `lab check` in three runs of three, and the longest start took 2.04 s. So CPU time is the cause.
