# Fastest-path trees and windows

## Problem

The first version flooded: every start and end went at once to every peer, every peer got a backup claim, and a shorter
route displaced the first one. It passed `production` at 120 relays, on 11 cores. At 600 relays it never finished the
preload: after about 4.5 s leases expired, and the restarts kept the machine saturated.

`perf` showed no hot spot. With 19 processes per core every wake-up starts with cold caches, so a lone packet costs 100 to
200 µs and a claim in bulk about 6 µs, of which the routing core is 1 µs (`BenchmarkMesh`). The only large lever was to send less.

## Roofline

A storm is 5,000 ends at 600 relays: 3 million deliveries. The floor's p99 is 179 ms, so twice the floor leaves 11 core-seconds
on 32 cores, or 3.8 µs per delivery for the relay, the link emulator and the observer together, if nothing else runs. Each
delivery includes a 65-byte moq-lite-04 message to the observer, even in an all-v2 mesh. A profile of one storm at 50% v1
(0f61871) had 30 core-seconds in it, with the steady load and some lazy ends:

| Part | Core-seconds |
| --- | --- |
| QUIC on peer links | 6.0 |
| Applying announcements (cache misses in the table) | 4.9 |
| The lab's clients | 4.2 |
| Go scheduler and wake-ups | 2.7 |
| Link emulator | 2.3 |
| QUIC to observers | 1.9 |
| Sending system calls | 1.7 |
| Encoding for peers | 1.6 |
| Garbage collection | 1.2 |
| Ticks and proofs | 1.1 |

So one machine is bound by CPU time at three to four times the floor, and no single part holds the difference.

Steady churn has a similar bound. Heartbeats alone cost 6 to 7 cores (transport-cpu.md), quic-go's fixed 25 ms acknowledgement
timer doubles the packets, and 40 lone events a second cost 5 more before any observer is told.

A restarted relay shows nothing without a proof from after its start, which takes a round trip to each origin. With round
trips of up to 360 ms, 0.25 s is out of reach on the `production` graph.

## Which path

Delay from the storm's origins to all relays of `production`, computed from the trace:

| Cost per hop | p99 delay, ms | Most hops |
| --- | --- | --- |
| 0 | 179 | 14 |
| 5 ms (chosen) | 181 | 13 |
| 30 ms | 208 | 11 |
| Fewest hops | 353 | 9 |

Sending ends only along routes with the fewest hops would be at twice the floor before any CPU time, and frames would take
those paths too. Hence a distance vector of delays, and routes that stay on the fastest path unless the hop limit is reached.

## Measuring an idle link

QUIC's minimum round trip includes the peer's acknowledgement delay, which is 25 ms for a lone heartbeat. After a slow
handshake a link on loopback kept 11 to 25 ms, and `TestFullMeshOfMutualDialsConverges` kept a route of two hops.

| Option | Result |
| --- | --- |
| Subtract the reported delay | The library does so only if the result is at least the present minimum, and exposes the delay only to a tracer. |
| Open and reset two streams | Rejected from the source: it wakes the peer's application. |
| Send an occasional heartbeat as two packets | Chosen. With 40 test processes on 2 cores, 0 of 160 runs failed, against 22 of 160. An idle link sends 84 more packets in its first hour, of 15,135. |

The changed timing exposed that the bottleneck probe waited for its last packet's acknowledgement, 25 ms late at some
phases of the heartbeats. It now ends with the acknowledgement of either of its last two packets.

With 300 seeds, storms at 5% loss have the same medians as before. The fixed start of the test beside a Reno flow at 17 ms
now leaves Reno 3.1 Mbit/s, not 4.6 (worst of 2,500 runs: 2.15). With random starts its median is 4.6 both before and
after, and its worst 0.48 of 450 runs before and 0.43 of 100 after. That starvation has not been analysed.

## Steps

Single runs on a 32-core machine with other load, unless stated. They show large effects only.

| Change | Before | After |
| --- | --- | --- |
| News only down the tree, no backup to an equally short route (120 relays): steady cores | 11.0 | 6.7 |
| A fixed window on claims (240 relays): preload | never finished | 20 s, 8.1 million restarts |
| Keep the first route, trickle backups (240 relays): preload | 20 s, 8.1 million restarts | 3.1 s, none |
| Window sized by confirmation delay (600 relays): preload | never finished | 12.6 s, 27,208 restarts |
| No flood of off-tree ends on v1, no lazy end without a held claim (600 relays, 12,000 names, quiet machine, three alternating runs): storm p99, ms | 1032, 1073, 1148 | 755, 777, 757 |
| Lazy updates held during a storm (8,000 names): storm p99, ms. The other load and the gateways' priority changed too. | 1234, 1386 | 603 |
| Smallest window a sixteenth of the initial one, not a quarter, and 16 KiB: restarts in the preload; p99 of starts, ms | 18,938; 3242 | 986; 2632 |
| A publisher's timeout doubled while ticks are late: restarts in the preload | 986 | 6201, 16476, 0, 0 |

The last change follows from a run in which all restarts came from three origins, two of them gateways. Its gain is not shown.
Holding large backlogs while ticks are late was not measured alone.

## Baseline

The tag `baseline` is f01ffc9, the first commit on which `production` was run and passed at 0%, 50% and 100% v1. That took 12
hosts: storm ends had a p99 of 286, 326 and 317 ms, at a median RSS of 34 to 35 MiB. On one machine it passes only sometimes.

## What did not work

- Holding fewer than four starts or ends for up to 100 ms under sustained churn (in d6c893c). Two alternating pairs at 600
  relays: steady cores 17.1 and 17.9 with it, 16.3 and 17.3 without; p99 of steady ends 642 and 717 ms with it, 299 and 307
  without. It saved no packet, since heartbeats, proofs and acknowledgements are most of them. Removed.
- Aligning all relays' ticks to the wall clock, on top of that: 15.5 and 15.8 steady cores, but a storm p99 of 1074 and 1294 ms
  against 997 and 1578, and proofs would wait a whole tick at each hop. Not kept.
- Pushing proofs every second tick (3bc5f09) showed no gain and delayed a start past 3 s in the simulation. Removed.
- Huge pages for the heap added 5 MiB per relay. The comparison was spoiled by other load and was not repeated.
- More CPU weight for the lab's gateways, which fall behind on an equal share: it starved the other relays on their cores.
  At nice 2, 8 and 10 the p99 of 5,000 starts was 5362, 4383, and 3242 or 2632 ms. Removed.
- A smallest window of 8 KiB: 15,368 restarts in the preload. Starting only on proofs under 2 s old: 1,833. Neither helped.
- Relays at nice 3 or 0 instead of 10: storm p99 880 and 1075 ms, with other load.
- `--pin-relays` at 600 relays, with other load on 8 cores: the preload never finished.

## Open

Overload still feeds itself when other programs take a share of a machine that 600 relays nearly fill. A starved relay runs
about once a second, leases behind it expire, and the probes and restarts add load. One such run showed 1,597 stale
broadcasts and 5 reappearances. Those that were examined were at a starved relay, or followed an end by lease that reached
the observer after the publisher had left. A watcher now holds its starts after a late end (`internal/node/gate.go`), and no
run since has shown a reappearance.

Not tried: prefetching table rows in batches.
