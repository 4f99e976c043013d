# A gateway's cores

## Problem

All peer links of a relay share one loop. With 20 children and video of 2.5 Mbit/s, one core carried 2.35 Gbit/s, and eight cores only 1.95.
A delivered frame of 10 kB has nine packets. Its roofline is 8 to 16 µs, by whether the kernel segments; one saturated core needed 32.

| Part of one core's time at 0.6 Gbit/s | % |
| --- | --- |
| `sendmmsg`, of which the receiver's wake-up is 11 and the zeroing of socket buffers 4 | 31 |
| Building packets; encrypting them | 11; 12 |
| Reading and handling acknowledgements, and the origin's packets | 18 |
| Waiting in the poller | 12 |
| Media | 10 |

## Options

Rates are those of eight cores. "Shared" is a host with other load, on which one build gave 2.8 and 3.8 Gbit/s within half an hour, so those figures are weak.

| Option | Measured | Outcome |
| --- | --- | --- |
| One loop, and media on a goroutine of its own | Capacity 1.95 Gbit/s (one trial), less than on one core | Replaced |
| Workers build and send the turns of one iteration | Capacity 3.25 (one trial), at only 1.8 cores | **Kept** (38533c3b) |
| The peers' media on their loop | Not measured alone. The two goroutines had contended for one mutex. | **Kept** |
| A stream keeps its turn for 1 ms of the window, and adjacent acknowledged frames are resolved at once | Offered 5.5: from 2.25 to 3.76, and from 59 to 40 µs per frame (shared, one trial each) | **Kept** |
| The loop builds each packet, and other cores only encrypt and send, without a barrier | Offered 6.5: 4.8 (4.5-5.5) against 5.3 (5.2-6.3) for the three rows above. Both carry 4.5 with a p99 below 30 ms. Three alternating trials. | Reverted (885b9003) |
| Workers also decrypt the input | At a gateway, QUIC's input is 9% of the time, in reads of at most 16 messages. One of those is less work than a wake-up. | Not built |
| Batches of 10 ms at low load | It would save the wake-ups, a third of the time at 0.6 Gbit/s, and nothing at the capacity. Each hop would add 5 ms. | Not built |
| A second connection for media | Announcements would no longer precede frames on a congested path. | Not built |
| Links on several loops | See below | Not built |

The workers start only after a turn that suggests 256 datagrams for the iteration, so a quiet relay has no further wake-up. The loop sends a turn
itself if its worker has not come to it, and never waits for a goroutine that has not started.

## Result

| Three trials, Gbit/s | Capacity | µs per frame there |
| --- | --- | --- |
| One core | 4.0 (3.55-4.35) | 18.4 to 22.7 |
| Eight cores | 4.85 (4.85-4.95), using 1.8 | 29.0 to 30.8 |
| `moq-relay`, one core | 1.45 (1.05-1.75) | 46 to 61 |

One core rose from 2.35, in an earlier single trial on another VM; longer stream turns and joined acknowledgements are the only change on its path. So the workers now add only a fifth,
and both targets are missed: 2.8 times `moq-relay` instead of 3, and 15% scaling instead of 80%. At 0.6 Gbit/s the ratio is 2.0, since each frame wakes 20 children and is woken by their acknowledgements.

## Why eight cores add so little

In overload the gateway uses 1.9 of its 8 cores. The loop runs for 59% of the time, 13 µs per frame: media 7, acknowledgements 2, the origin's packets 1.5, the rest 2.5.
For the other 41% it waits for the workers, although their work would take 8% on eight cores; the likely cause is that Go wakes idle threads one after another.

Two guesses were wrong. One core's profile gave a serial part of a tenth, but the loop and the workers pass each stream's state between their caches, which about doubles
its cost. And removing the barrier gained nothing: the loop then copies each payload into buffers that another core has just read.

Only keeping a link's packets, streams and subscriptions on one core removes both limits, as the clients' loops do. That needs:

- a connection that moves to another loop once it is busy, since a static assignment gives each heartbeat a second wake-up;
- its announcements and heartbeats still read before the peers' loop runs a timer, on which leases rely;
- a media node per loop with peers as neighbors, although the search for a log asks only those of its own node.

Until then, a region that needs more adds gateways.
