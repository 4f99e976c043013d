# Where the time goes

The main job at full size is `relaymesh lab run uneven-storm`: 600 relays on gateways load 40,000 names, and later 5,000 names end and 5,000 start within 2 s, while 4% of the publishers leave silently.
One machine with 32 EPYC cores runs all relays, the link emulator and the clients. It applies only 645 of the 2 million subscriptions, but every relay has an observer of all names.

## Method

- **One event** is the time from a publisher's call until one relay's observer has it. In a storm, a relay has **finished** when its slowest event has arrived, counted from that event's own time. Silent departures and names with several publishers are left out. In the cold table, it has finished when its observer has seen every name.
- **The limit** of a storm is the p99 of the least propagation delay, without loss. CPU time does not bind it. A program that only decrypts, applies, encodes, encrypts and sends needs 0.7 µs per name and relay in batches of 64, and 2.1 µs in batches of 8. The 6 million pairs of the storm thus need 4 to 13 of the 64 core-seconds of its 2 s.
- The limit of the cold table is that delay plus 24 million pairs at 0.47 µs on 32 cores.
- Running and waiting for a core come from `/proc/PID/task/*/schedstat`, summed over a process's threads. The kinds of work come from `perf record -a -g` at 249 Hz. Relays use no disk.

## Before any work on speed: cd6d6e41

One run each, with the seed 5203 and the same lab. Both failed the checker by late starts: 57,924 here, and 8,263 with 0.4.

| ms | Limit | One event: p50, p99 | Half of the relays | 90% | The last | Tail |
| --- | --- | --- | --- | --- | --- | --- |
| Cold table | 525 | 1,972; 3,976 | 3,842 | 4,121 | 4,518 | 397 |
| The same with 0.4 | | 1,671; 3,721 | 3,657 | 3,790 | 3,883 | 93 |
| Clean ends | 172 | 189; 649 | 1,141 | 1,277 | 1,511 | 234 |
| The same with 0.4 | | 181; 439 | 661 | 758 | 1,049 | 291 |
| Starts | 172 | 1,128; 3,141 | 3,306 | 3,732 | 3,761 | 29 |
| The same with 0.4 | | 936; 2,747 | 2,961 | 3,563 | 3,621 | 58 |

| In the 4 s from the storm's start | Core-seconds | Each computes | Each sends | Each waits for a core | Each waits for input, or pauses | A slice |
| --- | --- | --- | --- | --- | --- | --- |
| 574 edges | 67.5 | 2.7% | 0.2% | 32% | 65% | 0.14 ms |
| 26 gateways | 17.3 | 13% | 3.5% | 78% | 5% | 0.43 ms |
| The lab's clients; its link emulator | 15.1; 12.4 | | | | | |

| Core-seconds of all relays | Those 4 s | With 0.4 | Cold table | With 0.4 |
| --- | --- | --- | --- | --- |
| Reading live sets and stamps | 16.6 | 17.1 | 9.9 | 5.1 |
| Writing them | 4.2 | 4.0 | 3.9 | 2.1 |
| QUIC and its encryption | 13.2 | 13.0 | 12.6 | 11.8 |
| Reviews of origins | 11.9 | 11.6 | 14.7 | 5.7 |
| The kernel's sending and receiving | 11.2 | 11.6 | 9.8 | 8.3 |
| Go's and the kernel's scheduling | 8.9 | 9.0 | 7.6 | 5.4 |
| Claims in and out | 7.5 | 7.2 | 11.0 | 13.4 |
| Allocation, collection and page faults | 2.9 | 3.0 | 6.8 | 7.7 |
| The rest | 9.7 | 9.2 | 11.9 | 10.0 |
| All | 86 | 86 | 88 | 70 |

**The tail is short: nearly all relays are late together.** The last are edges of the largest region, which wait for their gateways. The gateways wait for a core, while the edges spend four fifths of the relays' CPU time in short slices with cold caches.
The host has idle time too, 16 of 128 core-seconds. Relays pause their starts while a silent publisher's lease is near its end, and the experiments below show what that costs.

So the machines are busy, and they coordinate badly. Each needs less to do, in fewer wake-ups, and no pause.

## Experiments that chose the work

They are crude patches to 0.4, by a model that wrote none of the code. Each row is three alternating pairs with the seeds 5202 to 5204, on 32 cores unless stated. Cells are the p99 of the starts in ms.

| Change | Without | With | Runs that passed |
| --- | --- | --- | --- |
| 1: no pause near a deadline (a noisy host) | 8,081; 4,985; 4,400 | 5,933; 5,252; 4,058 | 0, and 0. The p50 halves. |
| 1, on 16 hosts of 8 cores | 2,477; 2,873; 1,643 | 775; 1,618; 793 | 1, and 3 |
| 2, added to 1: a relay with under 8 links sleeps until 20 ms after its last wake-up (a noisy host) | 5,688; 3,697; 3,629 | 529; 1,965; 4,948 | 0, and 2 |
| 1 and 2 | 3,815; 2,812; 2,851 | 970; 1,429; 773 | 0, and 3 |
| 3: the lab weights a relay by its links | 4,090; 3,949; 3,438 | 2,487; 2,226; 2,333 | 0, and 0 |
| 1, 2 and 3 | 3,602; 3,621; 2,976 | 680; 438; 446 | 0, and 3 |
| 1, 2 and 3, `production-1000` on `tiered`, seeds 5301 to 5303 (a noisy host) | 7,648; 7,821; 6,171 | 4,630; 4,237; 6,730 | 0, and 0, with false ends |

Change 2 saved a third of the relays' CPU time, but added 40 ms to a quiet mesh, delayed frames, and had a threshold for one shape of mesh. Change 3 alters the test, so it only shows that gateways starve, and no later figure uses it.
With 1 and 2, a rolling upgrade of `flat` still had 17,952 late starts instead of 487,949, and the cold table of 1,000 relays took 19 to 24 s instead of 26 to 28.

## After it

One run with the same seed and lab, of 60efa066 with [one later fix](bugs/bulk-round-just-before-an-expiry.md). It passed. Another, beside other work, had 255 ms for the starts' p99.

| ms | Limit | One event: p50, p99 | Half of the relays | 90% | The last | Tail |
| --- | --- | --- | --- | --- | --- | --- |
| Cold table | 525 | 1,860; 3,855 | 3,639 | 3,904 | 4,355 | 451 |
| Clean ends | 172 | 150; 253 | 292 | 316 | 346 | 30 |
| Starts | 172 | 141; 289 | 393 | 478 | 591 | 113 |

| In the 4 s from the storm's start | Core-seconds | Each computes | Each sends | Each waits for a core | Each waits for input or its next batch | A slice |
| --- | --- | --- | --- | --- | --- | --- |
| 574 edges | 47.7 | 1.9% | 0.1% | 5% | 93% | 0.14 ms |
| 26 gateways | 16.1 | 12% | 3.1% | 17% | 68% | 0.43 ms |
| The lab's clients; its link emulator | 16.3; 10.5 | | | | | |

| Core-seconds of all relays | Those 4 s | Cold table |
| --- | --- | --- |
| Reading live sets and stamps | 13.3 | 5.6 |
| Writing them | 3.2 | 2.3 |
| QUIC and its encryption | 9.6 | 10.5 |
| Reviews of origins | 3.7 | 7.2 |
| The kernel's sending and receiving | 9.4 | 7.5 |
| Go's and the kernel's scheduling | 6.9 | 3.6 |
| Claims in and out | 8.0 | 12.2 |
| Allocation, collection and page faults | 3.0 | 14.1 |
| The rest | 7.0 | 7.9 |
| All | 64 | 71 |

The relays now mostly wait for the network. The last ones are the edges of one distant region, Seoul; why that one was not traced. They need only a quarter less CPU time, but no longer queue for it.
The cold table is still 8 times its limit, and bound by CPU time. Its page faults have doubled with huge pages, on a virtual machine that returns free memory to its host.

| Step | Starts, p99 in ms; one run each, seed 5203 | Entry, with the gain of each change by itself |
| --- | --- | --- |
| cd6d6e41 | 3,137 | |
| No pause for silent publishers | 1,174 | [Ends before starts](ends-before-starts.md) |
| And batched wake-ups | 326, and then 275 | [Batching](wake-up-batching.md) |
| And less work | 218 to 287 | [Live sets](live-set-cost.md), [reviews](origin-reviews.md), [tables](cold-table-cost.md), [packets](packet-cost.md) |

## Against 0.4

60efa066 and d9f5f8de alternated under the same lab on 32 idle cores, with the seeds 7101 to 7103. [The manual](../docs/performance.md#a-mesh-of-600-relays) has the medians. Times are in ms, and each cell has the three runs.
The first run of 0.4 waited 180 core-seconds for its hypervisor, and no other more than 25. *Quiet* is the churn of 40 events a second before the first storm: 8 s in `production`, and otherwise only 3 s, right after the cold table.

| Scenario | Version | Storm's starts, p99 | Quiet starts, p50 | p99 | Quiet ends, p50 | p99 | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `uneven-storm` on `tiered` | 0.5 | 278; 321; 238 | 88; 97; 97 | 172; 176; 178 | 106; 122; 121 | 201; 273; 237 | 0; 0; 0 |
|  | 0.4 | 4,283; 2,773; 2,621 | 90; 98; 97 | 176; 175; 187 | 104; 116; 111 | 194; 223; 199 | 334,168 late; 9,661 late; 2,249 late |
| On `flat` | 0.5 | 278; 283; 286 | 84; 88; 92 | 171; 177; 181 | 98; 102; 108 | 191; 204; 194 | 0; 0; 0 |
|  | 0.4 | 2,761; 2,000; 1,972 | 84; 88; 92 | 175; 177; 183 | 95; 102; 108 | 182; 225; 196 | 12,520 late; 0; 0 |
| On `regional` | 0.5 | 323; 324; 303 | 107; 95; 101 | 189; 183; 186 | 114; 106; 111 | 200; 218; 202 | 0; 0; 0 |
|  | 0.4 | 3,320; 1,932; 2,137 | 108; 96; 100 | 191; 185; 194 | 116; 108; 109 | 199; 206; 198 | 78,180 late; 0; 0 |
| On `deep` | 0.5 | 564; 563; 692 | 119; 155; 182 | 358; 353; 475 | 125; 129; 157 | 357; 351; 382 | 0; 0; 0 |
|  | 0.4 | 2,315; 2,110; 2,141 | 138; 157; 175 | 583; 356; 694 | 126; 126; 155 | 355; 353; 376 | 996 late; 9 late; 0 |
| `production` on `regional` | 0.5 | 567; 599; 618 | 95; 96; 108 | 183; 205; 182 | 112; 114; 123 | 219; 226; 223 | 0; 0; 0 |
|  | 0.4 | 753; 784; 899 | 96; 97; 108 | 184; 212; 183 | 110; 108; 117 | 219; 223; 214 | 0; 0; 0 |
| On `tiered`, with 1,000 relays | 0.5 | 1,098; 1,141; 1,241 | 86; 91; 103 | 175; 185; 193 | 116; 110; 122 | 274; 227; 267 | 0; 0; 0 |
|  | 0.4 | 2,110; 1,970; 1,602 | 86; 92; 103 | 177; 190; 197 | 111; 109; 118 | 261; 279; 272 | 0; 1,362 false ends; 0 |
| `production-1000` on `tiered` | 0.5 | 3,062; 3,824; 4,012 | 85; 89; 107 | 177; 187; 209 | 114; 107; 125 | 300; 274; 287 | 386,645 late; 2,007,485 late; 279,699 false ends, 2,353,638 late |
|  | 0.4 | 5,309; 4,699; 4,521 | 86; 90; 107 | 179; 191; 404 | 110; 108; 119 | 254; 278; 303 | 50,312 false ends, 2,451,845 late; 2,663,541 late; 4,035,152 late |

Quiet starts are no slower. The median of quiet ends is about 4% slower in `production`. In `uneven-storm` on `tiered` it is 9% slower, and their p99 19%, among about 60 events a run. That is not traced.
With half of the relays of 0.4, one run of `uneven-storm` passed, with starts at 10 times the floor and other work on the machine. Most of the gain thus comes only at the end of an upgrade.

### Faults at a storm's peak

These are single runs of 60efa066 with the seeds 7201 to 7203. None had a violation other than late starts. During the first four, the machine lost about a fifth of its CPU time to its hypervisor, and during `upgrade` an eighth.

| Scenario | Late starts | Other runs, with other seeds |
| --- | --- | --- |
| `peak-region-cut` | 253,814 | 11, and 12 with the later fix, on a quiet machine. With that seed 0.4 had 121,182, on a noisy one. |
| `peak-origin-killed` | 0 | 0, against 7,616 with 0.4 |
| `peak-relays-paused` | 62 | 7, against 112 with 0.4 |
| `peak-region-restarted`, `peak-busiest-gateway`, `peak-gateway-killed`, `peak-link-capped`, `peak-loss` | 0 | |
| `upgrade` on `flat` | 22,051 | 23,089, against 972,024 with 0.4, on a noisy machine |

Except for `peak-region-cut`, the other runs are of 7e37c11b.

### One relay

`bench edge` with de6b013a and d9f5f8de, three alternating trials after a discarded one:

| Case | 0.4 | de6b013a |
| --- | --- | --- |
| `announce`: p99 at narrow watchers, ms | 116; 137; 109 | 133; 126; 110 |
| `announce`: p99 at followers, ms | 183; 201; 156 | 196; 198; 174 |
| `small`: µs per frame | 26.1; 25.0; 23.8 | 23.7; 24.3; 22.0 |
| `small`: frame p99, ms | 8.7; 6.8; 7.0 | 7.5; 6.7; 5.9 |
| `video`: µs per frame | 77.6; 72.6; 67.9 | 72.6; 68.7; 71.1 |
| `video`: frame p99, ms | 3.7; 3.1; 2.9 | 3.1; 2.7; 2.6 |
| `gateway`: Gbit per core-second | 1.93; 1.95; 1.81 | 2.03; 1.97; 1.81 |
| `chain`: subscriptions per core-second | 7,026; 7,644; 7,184 | 9,523; 8,439; 10,182 |
| `publishers`: cores | 0.137; 0.157; 0.165 | 0.137; 0.188; 0.156 |

The medians of `announce` are 7 and 9% worse, within the range of 0.4. All others are equal or better.
During a storm on a contended core, batching delays frames: through 8 relays, the p50 and p99 were 203 and 241 ms, against 128 and 139 at cd6d6e41 (a model tester's run).

## After the fixes at the limits

`uneven-storm` on `tiered` with the seeds 7101 to 7103, alternating under one lab, on another machine of 32 cores. All six runs passed.

| Build | Starts beside ends, p99 over the floor | Ends beside starts | CPU time of that phase, s | Median RSS, MiB |
| --- | --- | --- | --- | --- |
| 98b8a22e | 6.9, 9.8, 6.1 | 2.2, 2.1, 1.9 | 122, 122, 123 | 46.5 |
| 175739a4 | 8.8, 4.4, 5.2 | 2.2, 1.9, 1.9 | 121, 120, 124 | 43.8 |

Neither build reached the 1.7 above, and the ranges overlap. The steady load took 5.9 cores there instead of 4.3, so the storm probably saturates that machine; this was not traced.
On a third machine, a build with most of these fixes had 2.1, 2.2 and 1.7, against 3.2, 1.4 and 1.9.

## On several machines

One machine cannot answer two questions, since its relays share all cores and it holds few subscriptions:

1. Does a host that loses CPU time to other programs slow the starts at the other hosts? Eight hosts of 8 cores are the fewest on which one host is a small part of the mesh and none is saturated otherwise.
2. What does the storm take with all 2 million subscriptions and a connection per publisher? That [needs 16 such hosts](lab-production-scale.md).

The hosts were virtual machines whose processors differ by up to a factor of two, and whose links are tunnels. Other tenants took up to 47% of a host, in bursts, so no run had idle hosts. The builds are 60efa066 and d9f5f8de.

| Eight hosts, seeds 7301 to 7303 | Starts, p50 in ms | p99 | p99 with origin and observer on other hosts | Violations |
| --- | --- | --- | --- | --- |
| 0.4, with 16 busy processes on one host | 1,045; 771; 713 | 6,500; 7,033; 7,533 | 5,923; 7,039; 3,724 | 310,000 to 1.1 million late; 8,933, 5 and 227 false ends, and one reappearance |
| This build, the same | 325; 195; 222 | 3,003; 1,614; 2,968 | 2,944; 1,550; 2,361 | 29,848 late; none; 27,886 late |
| This build, without those processes | 183; 211; 180 | 689; 1,950; 3,264 | | None; 157 late and 4 stale; 41,166 late, 2 stale and 534 false ends |

**A host that loses CPU time still slows the others,** though less than with 0.4. The runs cannot separate two causes: routes that cross that host's gateways, and the other hosts' own stolen time, which alone gave a p99 of up to 3.3 s.
Routes follow propagation delay, so nothing moves them off a slow gateway. At 36782dd4, before [a pause needed a saturated host](bugs/pause-for-another-host.md), the p99 was 2,637 and 1,139 ms with those processes, 434 with 6 of them, and 1,311 without, on quieter hosts. That condition is thus not shown to help on real hosts.

With all subscriptions, on 16 hosts, the flags were `--subscribe-sample 1 --dedicated-publishers --dedicated-subscribers 0.02 --frame-interval 5s`. **All three runs failed.**

| ms; the limit is 174 to 179 | One event: p50, p99 | Half of the relays | 90% | The last | Cold table, s | False ends; late starts |
| --- | --- | --- | --- | --- | --- | --- |
| Seed 7401, ends | 185; 379 | 618 | 690 | 752 | 19.9 | 123,068; 383,765 |
| Its starts | 615; 7,010 | 5,185 | 8,000 | 8,471 | | |
| The same with 0.4, ends | 212; 802 | 1,415 | 1,459 | 1,516 | 29.8 | 162,959; 1,281,725 |
| Its starts | 1,533; 7,890 | 8,474 | 8,990 | 9,362 | | |
| Seed 7402, ends | 214; 694 | 1,362 | 1,485 | 1,594 | 45.4 | 179,642; 314,757, and 177 lost frames |
| Its starts | 508; 6,335 | 6,967 | 7,346 | 8,189 | | |

In the 4 s of the storm of seed 7401, the 26 gateways ran for 55 core-seconds, and their threads waited 1.5 to 4.5 s each for a core. The 574 edges ran for 137, and waited 0.2 to 1.5 s each.
In seed 7402, the busiest origin showed 255 of its 376 new names after more than 2 s, and relays on 8 hosts refused handshakes for lack of CPU time. From its origin, a start then took 343 ms, or 6.2 s in the slowest 1%.
So the last are late for two reasons: one origin has more work, and gateways that also forward all frames wait for a core. The first false end of each run was in its cold table. They are not traced.

## What stands in the way

| Target | Result | Obstacle, and its measurement |
| --- | --- | --- |
| `production`: starts within twice the floor | 3.2 | The storm comes at once, and takes 13 to 15 core-seconds, 3 of them in the lab. That is 0.4 to 0.5 s of 32 cores, and twice the floor is 0.35 s. The roofline is 4 core-seconds. Starts also [wait 200 ms behind the ends](ends-before-starts.md#ends-beside-starts); without that they took 2.4 or more, and the ends 2.1. |
| `production`: ends within 1.4 times | 1.6 | The same cores. Without contention, quiet ends already take 1.25. No kind of work has more than a fifth of the storm: live sets, claims, QUIC, and allocation with page faults lead. |
| 1,000 relays on `tiered`: starts within 3 times | 6.6 | 10 million pairs on the same cores. In the tail, [each gateway is always runnable and gets a fifth of a core](wake-up-batching.md), since the kernel shares cores by process. |
| `production-1000`: starts within 3 s; cold table within 10 s | 3.8 s; 14.7 s | [The host is full](cold-table-cost.md): 350 core-seconds, of which the lab has 84, QUIC and sockets 70, and page faults 47. In a run with false ends, the kernel left a gateway with 190 links 2 to 3% of a core for 6 s. |
| No late start in `peak-*` | Six of eight scenarios | On a quiet machine, the few late starts begin 2 to 3 s after the fault, and the first of each run are at a single relay. They are not traced. With stolen time, the host is saturated as the partition expires, and [starts then pause](ends-before-starts.md) for its ends. |
| No late start in `upgrade` on `flat` | 22,051 | [A batch of 30 relays takes 127 core-seconds](reroute-cost.md), of which routing is a tenth. Both whole runs lost CPU time to the hypervisor, and the first late start of each began about 2 s after a batch. Five shortened runs on a quiet machine passed. |
