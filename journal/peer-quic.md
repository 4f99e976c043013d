# An own QUIC for peer links

## Problem

With 600 relays on one machine, a wake-up costs about 60 µs, and quic-go needs several per message: the socket's reader, the connection,
the stream's reader, the writer, and a timer for the acknowledgement, which is then a packet of its own. The library was also an untagged
fork, patched by reflection, with two reachable vulnerabilities. No maintained Go library has a congestion hook, an acknowledgement
policy and an event-loop interface.

Both designs were built behind one interface (`transport.LoopSession`). Commit 761ec87 has it on the fork, with a helper goroutine per
stream, and its child a5e4288 replaces the fork. All figures are from a 32-core virtual machine that other work shared.

## What each part gains

`go run ./bench/bound --quic`: 600 forwarders with heartbeats and 40 events a second, without loss. Each column is one alternating
round. The first had the most foreign load, and its figure for the fork is from a run ten minutes earlier.

| Variant | Forwarders' cores | Link packets per forwarder and second |
| --- | --- | --- |
| The fork | 10.0, 7.6, 8.2 | 100 |
| **Own QUIC** | **3.6, 2.8, 3.2** | 118, half of them copies |
| Without deferred acknowledgements | 5.3, 4.3, 5.0 | 175 |
| With a reader goroutine, ordinary system calls and a Go timer (`udploop`'s portable socket) | 7.0, 5.3, 6.4 | 115 |
| Plain UDP on the same loop: the floor | 2.8, 2.1, 2.46 | 59 |

Without any copy on paths below 10 ms the packets halved, and the cores did not fall: 4.0, 3.3 and 4.3 against 3.5, 3.4 and 4.0.
A copy leaves in the same segmented message as its original. I had expected it to cost a tenth, and kept it because it allows the
acknowledgement of a lone end to be deferred safely. What the copies cost the link emulator was not measured.

The benchmarks of `peerquic`, with both ends on one core, three alternating runs:

| | The fork | Own QUIC |
| --- | --- | --- |
| A megabyte, ms | 4.6, 4.6, 5.4 | 1.5, 2.0, 2.1 |
| Allocations per megabyte | 3,289 | 20 |
| A handshake, ms | 3.0, 2.7, 3.1 | 1.3, 1.7, 1.5 |
| Heap and stack of an idle session, KB | 41 | 11 |

Of a megabyte, AES is about a third, copying an eighth and system calls a tenth.

Whole relays at f2acf47, with only the transport exchanged: `production` on `tiered` with 60 relays in 6 regions and 2,000 subscribers,
on 4 cores, seeds 2, 3 and 4, alternating. The floors are 144, 144 and 160 ms. Every run kept the promises.

| | The fork | Own QUIC |
| --- | --- | --- |
| 5,000 ends, p99, ms | 261, 262, 251 | 228, 240, 212 |
| 5,000 ends beside 5,000 starts | 743, 529, 585 | 371, 442, 391 |
| Those starts | 1,058, 738, 1,015 | 432, 648, 549 |
| Cold table, s | 5.0, 5.1, 4.7 | 3.3, 3.7, 3.4 |
| Relays' steady cores | 1.45, 1.45, 1.47 | 0.80, 0.92, 0.81 |

At this size the first row gains only 8 to 15%, since the floor is most of it.

### The adoption test

`production` with 600 relays at f219177, with only the transport exchanged, on a machine of 32 cores that ran nothing else. The builds alternated, with the same seed and the same lab.

| Family | | The fork | Own QUIC | Gain |
| --- | --- | --- | --- | --- |
| `regional`, seeds 811 to 813 | 5,000 ends, p99, ms | 507, 482, 439 | 373, 357, 329 | 26%, 26%, 25% |
| | 5,000 starts | 3,067, 2,375, 2,382 | 2,011, 1,541, 1,142 | |
| | Cold table, s | 9.1, 8.7, 8.6 | 7.5, 5.8, 5.3 | |
| | Relays' steady cores | 20.6, 19.4, 19.0 | 10.2, 9.4, 8.7 | |
| `tiered`, seeds 814 and 815 | 5,000 ends, p99, ms | 457, 433 | 280, 286 | 39%, 34% |
| | 5,000 starts | 2,064, 2,211 | 970, 1,086 | |
| | Cold table, s | 6.5, 6.6 | 4.0, 4.3 | |
| | Relays' steady cores | 15.5, 15.4 | 6.0, 6.1 | |

The required gain of a quarter is met, on `regional` only just. The fork's first run failed with 41,087 late starts, and the other nine passed.

## Decisions

| Question | Choice | Alternatives |
| --- | --- | --- |
| Who decides when to acknowledge | The sender, with a PING frame, after a private transport parameter | Advertising a `max_ack_delay` of 300 ms needs no negotiation, but delays every repair of a lost last packet by as much, for the release and moq-relay too. Not built. |
| How a packet is sent twice | Encrypted again under the next number | An identical datagram, as in the release, saves an encryption, but hides the path's loss from the statistics. |
| When | From the first packet, on any path of 10 ms or more | The release waited for a loss, so the first one always cost a round trip. |
| Packet size | 1,200 bytes, and 1,232 for the peer | Discovery with black-hole detection. Fixed packets raise the overhead from 1.05 to 1.07, and [cost no measurable CPU time](transport-cpu.md). |
| Minimum round trip | Without the reported acknowledgement delay | The release split some heartbeats into two packets to get an immediate acknowledgement. That code is gone. |
| Unread media | The sender leaves a reserve in the connection's window | A receiver cannot tell the priority of a stream, and unlimited credit would not bound its memory. |
| TLS | In the loop, one new handshake per iteration | A worker goroutine would gain nothing on one core. |
| A saturated core | The loop runs as long as the other goroutines did, up to 10 ms | The first version yielded after each iteration, which by calculation leaves it 5% beside media. The effect on whole relays was not measured. |

## Media on a link that falls to 1 Mbit/s

quic-go sent retransmissions of media before announcements, and a window full of lost media stopped both. Lost data now keeps its
stream's priority, and urgent data has an allowance beyond the window. The two were not measured apart.
Two relays, a round trip of 80 ms, 6.3 Mbit/s of media and 40 events a second, one run each:

| | Starts: p99, max, ms | Ends | Promises |
| --- | --- | --- | --- |
| The release | 2,857, 3,358 | 2,913, 3,322 | 7 starts too late |
| Now, with the new core too | 366, 625 | 406, 506 | Kept |

## Costs

- The project now owns a QUIC implementation. It has five fuzz tests, which ran for 12 to 60 s each without a finding, the RFC's key
  vectors, and tests against quic-go in both roles. It ran against the release and moq-relay 0.17 and 0.22, which only dials.
  No one but its author has reviewed it.
- All links of a relay share one goroutine and one mutex, where quic-go encrypted each link on its own core.
- Beside a Reno flow at 17 ms it takes 4.5 of 10 Mbit/s, not 6.5. A sustained transfer at 100 Mbit/s and 1% loss has an overhead of 1.13, not 1.09.
- A listener sends no Retry. Forged Initial packets can use its spare CPU time, and more than 512 of them within one round trip displace a real handshake.

## The first names over a new link

A restarted relay needed four round trips for its first name, and the release two. Letting a v2 dialer send its control stream without waiting for the
listener's SUBSCRIBE took the latest start on lines of three relays with up to 450 ms per link from 4.98 s to 4.07 s (one run each). [Link start](link-start.md) removes the rest.

A lost Finished message cost a probe timeout of three round trips, by which time the link was suspended. On a long path the dialer now sends that flight twice.
