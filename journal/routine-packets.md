# Routine packets and stamp rounds

## Problem

600 quiet relays took 11 cores, and the target was 4.5. [Tuning](wake-ups-and-stamps.md) had given 0.84 times the release's figure.
This is one relay's second on `regional` with 40 events, from `perf record -a` on a shared 32-core virtual machine. Sampling adds about a tenth.

| Part | µs |
| --- | --- |
| `epoll`, timers, interrupts and Go's scheduler | 4,950 |
| Kernel UDP, with the interrupt that wakes a client | 3,590 |
| The event loop | 2,090 |
| QUIC and its encryption | 2,590 |
| Live sets and stamps | 1,680 |
| Claims, links, watchers and the rest of the relay | 3,090 |
| Page faults, nearly all copies of the zero page with their TLB shootdowns | 1,620 |
| Allocation and collection | 320 |

The monitor thread, futexes and spinning threads did not show. Each function on the path cost 0.5 to 1 µs per call, since a relay's turn begins with cold caches.
So the cost follows the number of wake-ups, at about 50 µs for an acknowledgement and 110 to 130 µs for an event.

| Wake-ups a second | Count | Avoidable |
| --- | --- | --- |
| Starts and ends | 40 | No |
| The observer's acknowledgements, and answers to pings | 32 to 36 | Only with the client's help |
| Ticks | 4 | No |
| Heartbeats | 21; 264 on `dense` | Yes |
| Stamps between heartbeats, and their throttle's timer | About 30; over 100 on `deep` | Mostly |

**Roofline.** The unavoidable 78 wake-ups take about 6.9 ms, and 3,700 stamps in and out 1 ms. That is 4.7 cores, or 0.4 times the release. Plain UDP with 60 wake-ups takes [2.9](steady-cpu.md).

## Heartbeats that wake nobody

| Option | Outcome |
| --- | --- |
| Ticks in phase at all relays | Rejected before: each stamp would wait a whole tick per link. |
| Heartbeats on the packets of events | It helps only the two or so busy links of five. |
| A second socket on the port, outside the poller, selected by a socket filter | **Chosen.** It needs no further port, and passes a NAT. |
| The spin bit as the filter's mark | Other implementations set it at random. |
| The fixed bit alone | Receive offload and the emulator join a heartbeat with a following packet, and the filter sees only the first. The rule for lengths closes that hole. |
| The same filter for clients' short packets | A FIN or a close is as short as an acknowledgement. |

Without the kernel's timestamps, a fixed phase between two ticks would add up to 250 ms to each clock sample, and so to the age of each stamp at each link.

## Stamps

A model of the trees with random phases compared rounds with forwarding at once. Figures are per relay and second on `regional`, and in parentheses on `deep`.

| Rule; age limit at the next heartbeat | Timer wake-ups | Messages | Oldest lease, ms |
| --- | --- | --- | --- |
| At once; 1.25 s | One per message | 12 (39) | 1,870 (2,141) |
| Half ticks; 1 s | 3 (4) | 10 (14) | 1,976 (2,831) |
| Thirds; 1 s | 7 (8) | 17 (25) | 1,792 (2,387) |
| **Quarters; 1 s** | 10 (12) | 21 (35) | 1,740 (2,211) |
| Fifths; 1 s | 13 (16) | 23 (42) | 1,685 (2,161) |

**The model missed the larger part.** With routine packets alone, 600 real relays still woke 37 times a second for stamps. A stamp that just misses a heartbeat leaves a gap of 500 ms,
which counted as a stall. One stall made 21 expedite requests and 380 messages. Each message took all new stamps along, which shifted their phases and made further gaps.
These are wake-ups without churn, in a simulation of the same 600 relays. Each row includes the earlier ones.

| Change | Wake-ups | Urgent messages |
| --- | --- | --- |
| Routine packets; a stall is a gap of 562 ms; expedited stamps go only to the children that have asked | 63 | 24 |
| A stall is a gap of 780 ms | 53 | 15 |
| A lagging stamp waits for the round unless it closes such a gap | 30 | 6 |
| The age limit is 1 s, not 1.125 s | 22 | 1.4 |

On `deep`, a relay at 16 links judged its lease by the stamp that it could forward, which is never fresh there. Every origin with such a relay was therefore expedited for good.
Renewals of the requests for fewest hops were urgent too, at 175 distances a second.

## What the schedules corrected

| Failure | Rule |
| --- | --- |
| `snapshot-along-a-line`: a returning set waited a tick at each link. | Output that restores a peer's evidence is not routine. |
| `short-cut` 3288: a gated start was 8 ms late, since no stamp is dated later than the requester's last heartbeat. | Heartbeats to a peer that expedites are not routine. |
| `late-starts/slow-publisher`, 1 of 500 seeds: on a path of 1 s, ten rounds left a stamp no longer fresh. | A stamp of 1.5 s leaves at once. |
| `second-cut-70011883`, with 7e914c8 on the detour: 12 of 600 seeds, against 7 before this work. | A gap of 500 ms is still a stall once the lease is 1.75 s old (9 of 600), and any peer that has asked gets each newer stamp (8 of 600). |

## Smaller changes

None of these was timed alone. An iteration reads only the socket that woke it, which saves about 130 system calls a second. Output leaves through the second socket, since Go's poller
gets an event for each datagram that has left one of its own. A routine packet on a short path has no copy, which saves about 15 packets a second.
Input in the 31 ms before a stamp round brings it forward, which by calculation saves 8 wake-ups a second at 40 events.

## Result

600 relays on `regional`, in the short `production` on an otherwise idle 32-core virtual machine, alternating under the same lab. The build precedes the early rounds, and includes other changes of that day to clients and storms.

| | 7e914c8 | This build |
| --- | --- | --- |
| Relays' steady cores | 12.1, 12.5, 11.1 | 6.8, 6.7, 5.7 |
| The lab's steady cores | 3.8, 3.9, 3.4 | 3.0, 2.8, 2.6 |
| p99 of 5,000 ends over the floor | 2.1, 2.3, 2.3 | 2.0, 2.0, 2.0 |

That is 0.51 to 0.56 times, so **the target of 0.4 was missed.** What remains is flat, and 78 of about 100 wake-ups are unavoidable. `tiered` took 5.2 cores in one run.

Not built: ACK_FREQUENCY towards clients, which would delay the repair of a lost announcement; and no copies of urgent packets on short links, which would save about 3%.
