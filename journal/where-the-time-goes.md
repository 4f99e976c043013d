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

## The questions for several machines

One machine cannot answer these, since its relays share all cores and it holds few subscriptions:

1. Does a host that loses CPU time to other programs slow the starts at the other hosts? Eight hosts of 8 cores are the fewest on which one host is a small part of the mesh and none is saturated otherwise.
2. What does the storm take with all 2 million subscriptions and a connection per publisher? That [needs 16 such hosts](lab-production-scale.md).
