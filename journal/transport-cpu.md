# CPU cost of the transport

This entry describes peer links on a fork of quic-go. [An own QUIC](peer-quic.md) has since replaced that.

## Problem

600 relays share 32 cores in the lab, and steady churn should fit in 6 to 8. Processes that did nothing but exchange
heartbeats over 6 links already needed 12. All figures are from a 32-core virtual machine with other load.

## Lone packets

96 processes with `GOMAXPROCS=1` ran only the peer transport, over emulated links of 1 to 3 ms round trip, with a
200-byte heartbeat per link every 250 ms. "Churn" adds 40 lone 80-byte messages a second per process. Cells are cores, scaled
to 600 processes, from one 3 s run each; repeats of the same cell differed by up to 20%.

| Variant | Heartbeats | With churn | Context switches a second, heartbeats |
| --- | --- | --- | --- |
| Ordinary system calls | 12.1 | 24.4 | 363 |
| Raw system calls (chosen) | 7.3 | 12.5 | 116 |
| Ordinary, 1 ms timer slack | 9.1 | | 230 |
| Raw, 1 ms timer slack | 6.3 | 10.9 (11.2 without) | 102 |
| Raw, all processes tick at the same wall-clock time | 4.6 | | 98 |
| Raw, acknowledging at once | 5.2 (5.9 without) | 9.6 (11.2 without) | 93 |
| Ordinary, only the dialer ticks and the acceptor replies | 9.6 (13.2 without) | | 297 |

`perf` put 38% of the first row in Go's monitor thread. Any ordinary system call on an idle process wakes it, and it then
polls every 20 µs. The socket is non-blocking, so `internal/transport/udpsocket` calls `sendmsg` and `recvmsg` without
notifying the scheduler. That left 7% in the monitor thread.
On 36 whole relays under churn, on 8 heavily shared cores, the gain was within the noise: 1.16, 1.03 and 1.09 cores against
1.31, 1.53 and 0.94. It has not been measured alone at 600 relays.

What remains is flat: about 220 µs for a lone packet and its acknowledgement, a third of it in the scheduler and `epoll`, and
the rest in code that runs with cold caches. The same packet inside a burst costs 4 µs. Further gains need fewer packets, or
packets that share a wake-up, which is up to the link layer.

Acknowledging at once saves quic-go's 25 ms timer. It was not kept: the library has no such option, and the experiment forced it
with a zero-length limited write, which blocks behind a full window and depends on the packer's internals.

## Bursts

`BenchmarkTransferMegabyte` with `-cpu 1`: CPU time of both ends, three alternating runs.

| Variant | ms per MB |
| --- | --- |
| Chosen | 2.9 to 3.2 |
| Without `UDP_GRO` | 4.6 to 5.0 |
| Without `UDP_SEGMENT` | 7.7 to 7.8 |
| Without path MTU discovery (1,232-byte packets) | 2.8 to 3.4 |

A v1 storm therefore costs about 1 ms per link. System calls are 23% of that and AES-GCM 19%; the rest is quic-go's work per packet.

## Memory

An idle session holds 33 KB of heap and 7 KB of stack (`BenchmarkHandshake`), and a socket one 64 KB buffer. Receive windows cost
memory only while data is unread.
