# An event loop for media

## Problem

The forwarder of `7e914c8` had two goroutines per track and one per subscription and incoming group. In a model of a gateway, group readers and
writers took 54% of the CPU time and routing 3%, with 92,000 goroutines. Heartbeats waited behind them, leases expired, and the subscriptions were repeated.
The track log that replaces it has no locks, so something must also own it.

## Options

| Option | Evidence | Result |
| --- | --- | --- |
| Keep goroutines, and tune around quic-go | µs per viewer and 1 kB frame: 68; 65 with `sendmmsg`, 66 without the stream gate, 69 with `TryWriteAll`, 65 with `GOGC=off` | Too little |
| One goroutine on the peer QUIC, without leases, limits or cache | 16,469 subscriptions per core-second against 2,388; 3.9 KiB per track against 22 | A lower bound |
| Clients on the peer QUIC, one loop per core | 28 to 31 µs against 68 | Not done here: that stack is not yet safe for untrusted clients, and has no WebTransport |
| Media inside the peers' loop | Not built. Every write to a client would take a quic-go mutex on the goroutine that renews leases. | Rejected |
| **A loop of its own, with rounds of limited cost** | Below | Chosen |

The loop uses a peer session through non-blocking calls, with no goroutine per stream. On quic-go and WebSocket, an incoming stream keeps a
reader goroutine, and writes that can block share workers. A loop shares only the routing table, so a relay can later have several.

A subscription pulls records when the transport can take them, in turns of at most 16 KiB. The log's first interface had one pull per session. With it, one large frame
would have blocked every other track of a link. On a peer link, priorities apply only within a broadcast, since any tenant can ask for the highest.

## Results

One core of a shared Xeon VM whose load average was 130 to 240. Clients speak plain moq-lite-04. Median (range) of three alternating runs, four for `small` capacity.

| Case | `7e914c8` | Loop |
| --- | --- | --- |
| 10,000 tracks through three relays: subscriptions per core-second | 3,723 (2,928-4,181) | 4,813 (4,778-5,391) |
| Transit KiB per track | 22.1 (21.5-22.1) | 8.1 (7.8-8.7) |
| Transit µs per frame | 14.1 (12.6-21.6) | 12.9 (12.8-13.5) |
| Video through a transit relay: Gbit per core-second | 0.85 (0.82-0.86) | 0.99 (0.94-1.02) |
| The same to 20 children | 2.00 (1.90-2.02) | 2.35 (2.17-2.42) |
| Video: µs per viewer and frame | 113 (109-117) | 103 (101-105) |
| Viewers at a p99 below 100 ms | 345 (288-345) | 345 (345-345) |
| `small`, frames of 1 kB: µs per viewer and frame | 50.5 (50.0-50.5) | **52.8** (50.1-53.4) |
| KiB per viewer | 107 (106-107) | **115** (114-116) |
| Viewers at a p99 below 100 ms | 1,440 (1,440-1,728) | 1,728 (1,440-1,728) |

`small` was 4 to 8% slower in all three series, and 12% at its capacity. A frame passes more structures per viewer, each a cache miss: 12% of the profile against 8%. quic-go has most of the rest.

`lab run production --family tiered --subscribe-sample 1`, with 19 relays in one region, `viewer_zipf=0.5`, and four cores for everything:

| Subscribers | `7e914c8` | Loop |
| --- | --- | --- |
| 45,000: CPU seconds in 7 s, gateways; edges | 3.9; 8.0 | 3.1; **8.7** |
| 55,000, two runs: relay cores; late starts; stalled subscribe events | 1.96, 1.98; 0, 208; 1,128, 1,608 | **2.22, 2.25; 56, 1,028; 12,723, 4,571** |
| Most goroutines of a relay | 68,973 | 8,271 |
| 80,000, which neither passes: false ends | 345,091 and 18,954 | 0 (one run) |
| Time until all are subscribed | 44 and 47 s | **97 s**, and twice over 45 s |

So overload no longer ends names, but a mesh of many slow tracks with plain clients needs more CPU time at its edges. The runs with 80,000 preceded the last change below.

## Each change by itself

| Change | Before | After |
| --- | --- | --- |
| Rounds in batches of up to 10 ms from 256 tracks | 34.7 µs per forwarded frame | 21.9 |
| A new group waits for the batch too. Each had woken the loop, 1,000 times a second. | 21.9 | 17.2 (one run) |
| Steady tracks are reviewed every 4 s, and a subscription is a pointer instead of an ID (together) | 1.2 times the release | 0.9 to 1.05 |
| Small writes with `TryWriteAll` on the loop; a stream's queues inside it | `small` 3 to 7% slower than the release | 7 to 8% slower: no measurable gain |
| Only flows with unsent data are reviewed | 8% slower | 4%, which is within the noise |
| Ended tracks take turns, and pause while a live one is behind | 45 of 100 live frames beside five backlogs | 99 |
| Turns shrink to 100 ms of the link, and a congested viewer gets its groups from the newest backwards | 150 of 700 small groups within 1.5 s, with the first only | 605 |
| A group's end follows its last frame before a newer group | 605 | 692 |
| Edges also review steady and retained tracks every 4 s | 31% of an overloaded edge's profile | 8% of a busy one's |

## Mistakes

- A blocked subscription pulled again after 0.5 s, so that an unread group would not stop later ones. It thereby moved its whole backlog out of the cache's limits.
  Record subscriptions now wait, and the backlog of any other stream counts as its session's memory.
- Counting tracks without an upstream at 3 KiB admitted a burst of new ones at that price, which exceeded the limit.
- One viewer's 64 requests of 1,024 ranges each made every review take 3.6 s. The log now merges them: 1.5 ms.
- The log forwards whole frames, whereas the release forwarded bytes. A frame that took over 15 s on a link counted as a stall until partial frames were reported as progress.
  Each hop still adds a frame's transmission time.
- On a simulated link of 800 kbit/s with a short queue, the peer QUIC lost half of its packets. Its retransmissions are outside the loop's order, so the live track there got 66 to 78 of 100 frames.

## Memory emergencies

Above 76% of `max-memory-mib`, the listener dropped every packet of over 256 bytes, so one tenant's sessions could stop all frames. Input that the relay reads stays within the cache's limit, and only unread input
can claim more. Each credential's publishers may now have 1 MiB unread. With 1,300 viewers of another tenant at 256 MiB, the longest gap was 1.2 s, against 1.3 s for the release (one run each); the release's gap of 11.7 s did not recur.
Both builds use their whole core at that limit.

## A loop per core

| Option | Outcome |
| --- | --- |
| Divide names among loops | One popular broadcast would stay on one core, and each session would need a lock. Not built. |
| **A node per client loop, joined by pipes** | The nodes treat each other as neighbors, so the log needed no change. Chosen. |

One trial each on a quiet 32-core EPYC VM, with `client-stack = "builtin"`. The changes were measured together: hubs on the client loops, payloads by reference, and subscriptions that an answer opens.
The middle column's capacity search had coarser steps.

| Case | `7e914c8` | Client loops only | With these changes |
| --- | --- | --- | --- |
| Viewers of small frames on one core | 1,261 | 2,270 | 5,634 |
| Gateway, Gbit per core-second | 1.52 | 1.71 | 2.0 |
| Subscriptions per core-second of three relays | | | 7,719 |
| Viewers of small frames on 8 cores | | 5,600; 10,000 failed | 12,000 at 4.2 cores; more were not tried |

Media is now a fifth of the profile of small frames. System calls take 38%, and QUIC most of the rest.

A reserved subscription removes a first viewer's second round trip. Requesting everything again when a record had overtaken its answer delivered 73 of 100 frames
in time on a link of 80 kbit/s, so a session now keeps 256 KiB of such records.

The peers' media had a goroutine of its own on a relay with several cores. It now runs on the peers' loop there too: see [a gateway's cores](gateway-cores.md).

## Tiny frames

A million short lines from `publish` to `subscribe` took 3.3 to 3.8 s against 2.1 s for the release, on four shared cores. The relay needs 2.3 s of CPU time against 0.9 s,
for a record per frame in up to two loops, where the release forwards bytes. Its profile is flat: the cache 36%, the collector 14%, parsing 10%, the pipe 12%, output 12%.

| Change | Result |
| --- | --- |
| `publish` hands over all lines of a read at once, instead of two channel operations per line | No gain: 3.4 and 3.6 s. With the next change it was worse, 2.0 to 4.1 s: the publisher outran the viewer by more than the 170,000 frames that a relay's cache holds, so the relay fetched most frames twice. Not kept. |
| `subscribe` joins the writes of a burst | The write per line was a third of the viewer's CPU time, on the goroutine that limited it. Kept. |
| Each frame counts against the input of a round | Two megabytes of tiny frames had been one round of about 150,000 records, during which neither output nor announcements ran. Kept for that reason. |
| Reads of 16 KiB, so that a round's input is no more than a turn of output | 3.8 to 4.5 s against 3.2 to 4.4 s, on a loaded host. Not kept. |

On a quiet VM with 32 cores the lines now take 1.59 s (1.30-1.62) against 2.46 (1.99-2.51) for the release, in three alternating runs.

The first guess was that the relay limits this case. The viewer did. One cache entry for a run of tiny frames would still remove both the relay's cost and the early eviction; it is not built.

## The table and its misses

[The figures](earlier-figures.md#the-edge) are from a quiet VM. These profiles are from a shared one, below the capacity and before the last two changes.

| Miss | Profile, % | Reading |
| --- | --- | --- |
| Small viewers: 2.85 times `moq-relay`, not 3 | System calls 33, media 24, handling acknowledgements 17, building packets 14, the collector 4 | No function has over 3.5%. A frame touches about 30 structures per viewer, each a cache miss. The gap is within the search's 10%. |
| Video: 2.1 times, not 2.5 | System calls 47, building and encrypting 22, media 14, acknowledgements 11 | The kernel segments, queues and frees nine packets per frame. Datagrams have 1,200 bytes; 1,452 would save one of the nine. |
| Subscriptions: 1.75 times `7e914c8`, not 3 | Allocation 16, page faults 13, the collector 9 (these overlap), map growth 5, system calls 5 | Each of three relays allocates a track, a log, a query, a subscription and streams from a heap that is still growing. No site has over 11% of the bytes. |
| Small viewers on 8 cores: 70% | Not profiled | The search ends at 5.9 busy cores, with the generator at 66 to 73% and over 15,000 viewers sharing sockets. The limit may be the generator's. A frame costs 27 µs against 23. |
| Idle publishers: 0.40 of `7e914c8`, not a third | Not profiled here | |

| Attempt | Result |
| --- | --- |
| A viewer's first cursor, progress and ranges in one allocation | Kept, but no gain was measurable: 59.9 µs against 56.6 on a saturated host, and 3,919 viewers against 3,980 in an earlier trial. |
| Huge pages for the heap | Small frames 28.1 µs against 32.4, with 54 KiB per viewer against 39; subscriptions 3,910 against 5,338. Three trials each on a loaded host. Not kept: the memory guard does not count the rounding. |

## Values that closed a peer link

A MoQT subgroup ID of 2^62 passed the core and was refused by the next relay's parser, which closed the link at each resumption. Subgroups now have 64 bits.
Codes, timescales and a viewer's bounds are limited before they are sent, as durations were.

## Open

- Behind 7e914c8 a viewer once got a group twice without a mark. A position in two logs of one publisher is now marked. That rests on a guess of the cause; the run was not reproduced.

## Two intermittent tests

- A full external link refused up to 17 of 64 subscriptions where 11 or 12 were due, and then admitted a later one, which the test expected to be refused. The first guess was a hang.
  A refused tunnel released its stream in another goroutine, so its plain successor often found none, and each retry needed two. 6 of 40 parallel runs failed before, and none after.
- A test sampled the memory of a blocked link at a multiple of the frame interval, when 16 KiB of the next frame were in the input buffer in some runs. The relay was right.
