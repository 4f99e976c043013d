# Two million subscriptions

## Problem

`lab run production --subscribe-sample 1` collapsed on 24 and 48 hosts of 8 cores: leases expired during the preload, and each
restart repeated the subscriptions ([several-machines.md](several-machines.md)). Subscriptions and media may be slow under
overload, but must not delay heartbeats, proofs, ends or publisher pings enough to expire a lease.

## The load

Counted from the trace, with each broadcast on its origin's tree of fastest paths:

| | Mesh | Mean relay | Busiest gateway |
| --- | --- | --- | --- |
| Tracks, and frames received per second | 1,812,939 | 3,021 | 17,559 |
| Frames sent per second, to peers and clients | 3.8 million | 6,290 | 36,600 |

A tenth of the frames open a stream. A frame of 64 bytes needs well under 1 µs of copying and encryption, so that is not the
bound. The bound is the QUIC library's state per stream: it is out of the CPU's cache at every frame, and a read needs a goroutine. The
profiles are flat. A frame received or sent cost a relay 14 µs before this work, announcements included. At that cost the mesh needs 80 cores, and the lab's clients 40 more.

## Models

All are `production` with `--subscribe-sample 1`, 3,333 subscriptions per relay, and 16 cores (AMD EPYC) of a machine whose other 16 had other work.

| Model | `relays`, `regions`, `viewer_zipf` | Tracks: mean, most | Stands for |
| --- | --- | --- | --- |
| A | 50, 2, 1.1 | 2,762; 7,268 | The mean load of 24 hosts |
| B | 50, 2, 0.8 | 5,657; 15,184 | The gateways' load |
| E | 75, 3, 1.1 | | 16 hosts |
| D | 100, 4, 1.1 | | 12 hosts; more work than CPU time |
| F | A with `--frame-interval 450ms` | | Overload by media alone |
| Hub | A hub with 8 links of 40 ms | 18,993 at the hub | One gateway with a core of its own |

From the fourth change on, a build for these models gave each origin 12 frame phases (64 in Hub), so that frames arrived as scattered as those of 600 origins.

## Changes

Each row is one run before and one after, unless it lists more, and includes the changes above it. Runs of one build
differed by up to a factor of 2 in their p99, so only large differences count. Times are the p99 in ms.

| Change | Model | Before | After |
| --- | --- | --- | --- |
| 1. Loops that accept streams yield after 8 | A | 684,238 restarts; cold table 12,037 | No restart; 4,292 |
| 2. Upstream subscriptions open on the executor, which yields after 32 tasks | A | Cold table 4,292 | 2,922, with 46% more packets. B still failed. |
| 3. The lab forces no collection before a phase, and collects at 400% | A | Steady starts 1,185; storm ends 461 | 384; 219. B passed, with 78,466 stalled subscribe events. |
| 4. Relays collect at 200%, not 50%, from 512 tracks | B | Storm ends 1,855; 78,466 stalled; largest RSS 490 MiB | 368; 3,658; 518 MiB |
| 5. Writes leave in batches, up to 10 ms apart | A | 7.7 relay and 5.0 lab cores; 1.93 million packets | 6.1 and 3.7; 0.94 million |
| 6. Clients add 100 broadcasts per second while the relay is short of CPU time or receives a table | B | Cold table 3,926; turnover starts 1,252; all subscribed after 7 s | 2,321; 233; after 14 s |
| 7. The lab opens 1,500 subscriptions per core and second | E | Three runs: 125,445, 28,540 and 711 restarts | No restart; 63 stalled |
| 8. The media window | F | 118,443 restarts; 139,006 `missing` | Three runs of development builds passed, with 2,824 to 24,718 stalled |

1. Go's run queue is first in, first out, and a heartbeat passes through five goroutines at each relay. With thousands
   runnable, each of the five waited for all of them. A loop that yields is clocked by the work that it starts. It never waits for
   another relay, so it cannot deadlock, and it does not slow a reroute on an idle relay.
2. The executor now yields after 128 tasks. With 256 the packets fell by a tenth, and the cold table took 4,173.
3. One collection of the lab's 1.5 GB took all 16 cores from the relays for 0.7 s.
4. A gateway spent a quarter of its time collecting, in cycles of up to 1.8 s, most of it in assists by goroutines that had allocated.
5. 30 ms gained nothing more. The cost is frame latency at relays with 256 tracks or more, which was not measured.
6. Peers are not limited, so reroutes are not. The cost is that a large audience of distinct broadcasts arrives more slowly.
7. The restarts began at the origins, which were idle. The lab's publishers, which share a scheduler with its subscribers, had sent no packet for
   2.5 s. This change makes the subscribers arrive over several seconds; A and B passed without it.
8. A starved gateway had 5 MB in its socket buffer. Each of its peers was below the congestion window of 550 KiB, so none slowed down, and
   heartbeats waited behind the media. In `TestMediaBacklogOfSlowPeerDoesNotDelayAnnouncements` the longest delay of an
   announcement fell from 4,658 to 411 ms, at the same goodput. The medians of the other transport tests that were compared stayed within their ranges.

Time 0 of a lab run now also waits for the first frame of every preloaded subscriber, so that the storms meet all of them.

In Hub, with changes 1 to 6, the gateway used 0.37 cores and up to 1,010 MiB, with no frame gap.

A series that removed each change from the final build in turn was abandoned, because other work had started on its cores. In it B passed with all changes
(4,459 stalled) and without 5, and failed without 1, 2, 4 or 6. Two later runs of B on shared cores failed, with and without 8.

## Tried and dropped

| Option | Result |
| --- | --- |
| `GOMAXPROCS` of 2 or 4 for relays | The hub used 0.57 and 0.72 cores, not 0.37. B used 10.1 cores, not 7.5, and was no faster. |
| Starting a collection at 60% of a higher target, to avoid assists | Assists still took twice the background worker's time, and F was no better. |
| Change 6 as a cure for D | 1,137,857 restarts. At 100 broadcasts per second and relay, admission alone needs most of the cores. |

A window of unanswered subscriptions per link was not built: it keeps the bottleneck saturated, and one slow publisher could fill it.

## At full scale

| Commit | Hosts | Sample | Result |
| --- | --- | --- | --- |
| dd298ee: changes 1 to 3 | 24 | 0.5 | Passed, with 4,416 stalled subscribe events. 78 to 85 relay cores, and 38 to 42 of the lab. |
| 90c2253: changes 1 to 7 | 24 | 1 | Collapsed: restarts from 10 s into the preload, first in the busiest region; 98 million in 90 s. Not profiled. |
| 9ef66d5: all changes | 48 | 1 | Passed at the default frame interval: 2,000,000 subscriptions on 600 sessions, no restart, no lost or duplicated frame. Clock error 6.2 ms. |

In the last run the p99 of the storm's ends was 467 ms, and of the turnover's starts 672 ms. RSS reached 183 MiB at the median and 1,142 MiB at most.
Frames were not smooth: 79,127 of the 713,925 subscribe events stalled, and the longest gap was 18.9 s.

That run used up to 115 relay cores and 71 of the lab, besides the tunnels, which 24 hosts with 192 cores cannot supply. The estimate for
them had been 150, from the models, which have shorter paths and no tunnels.

At 0aa721c, on 48 hosts with `GOMAXPROCS=4`, one run each; p99 in ms. The runs with a fault had ten storms of 1,000 ends from 8 s to 12.5 s in place of the first storm. All passed.

| Fault | Ends | Starts | Restarts | Lost frames | Stalled subscribe events, of 713,925 |
| --- | --- | --- | --- | --- | --- |
| None | 368 | 661 | 0 | 0 of 79 million | 2,449; no frame gap in a storm |
| One host's network cut from 6.7 s to 12.8 s, added to the trace as `cut` and `heal` for the check | 415 | 689 | 538,203 | 180,181 | 11,542 |
| One host's processes killed at 8.1 s, without closing connections | 378 | 601 | 0 | 0 | 38 |

## Not solved

- The stalls on 48 hosts were not traced. The busiest gateway used 0.80 of its one processor on average, twice as much as in Hub, so it probably
  saturates when groups begin together. With `GOMAXPROCS=4` for all relays, 0aa721c had 2,449 stalled and no gap in a storm, for 35% more CPU time.
- D collapsed in every run without change 8, and passed its one run with it, with 35,944 stalled. A at a frame every 300 ms collapsed after 11.5 s without change 8 and after 20 s with it.
  So the requirement holds at saturation, but not far beyond it.
- Admission continues at 100 broadcasts per second while leases expire, so restarts can still feed themselves. 5 per second while proofs are late showed no gain: its one run of D failed, with 129,030 restarts.
- A relay holds two goroutines per track and one per subscriber. `SetReceiveFinalSizeCallback` of the QUIC libraries could replace those that only wait for the end of a stream.

## Stream credit on peer links

The peer QUIC library queues one MAX_STREAMS frame per completed incoming stream, and closes the connection with
INTERNAL_ERROR at 16,384 queued frames. 40,000 groups that completed while the congestion window was full closed a link,
and so did 40,000 reset subscriptions on a path of 10 Mbit/s (`stream_credit_test.go`).

| Option | Verdict |
| --- | --- |
| A stream limit below 16,384 | Too few for 40,000 broadcasts |
| A limit of 2^60, above which the library sends no such frame | One packet with a high stream ID would allocate all lower streams. |
| Pacing the completion of streams | The peer's acknowledgements and resets complete them, and the queue's length is not visible. |
| Wrapping the library's unexported callback by reflection, to queue every 256th frame | Chosen. It keeps the limit, but depends on four field names of the pinned version; every session test fails if they change. |
