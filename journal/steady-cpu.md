# CPU time under steady churn

## Problem

600 relays and their observers should follow 40 events a second on 8 cores, or 6 if all are v2. At a861b4a the phase `steady` of
`production` took 21.5 cores for the relays, 3.5 for the clients and 2.4 for the link emulator. About 5 of them were the preload's
backup claims, which last through that phase. To see churn alone, the figures below use 6,000 names, 3.5 to 7 s after time 0.

All are from a 32-core virtual machine (AMD EPYC) without other load. Its speed drifts: one binary took 11.1 cores in one run
and 14.7 to 15.7 in others. So variants either alternated, or shared one run, each on a random subset of the relays. The
figure is then the median of each relay's CPU time over its own in a reference run, which repeats to about 2%.

## Counts

| Per relay and second, at a861b4a | Count |
| --- | --- |
| Peer packets with data, each way. 53 have frames of both streams. | 75 |
| Peer packets with only an acknowledgement, each way | 43 |
| Duplicates; probe timeouts | 3; 0.1 |
| Packets to clients: announcements; pings | 38; 4 |
| Acknowledgements from clients | 28 |
| Wake-ups by a packet | 120 |
| Wake-ups by a timer. Half follow another within 1 ms, since Go rounds epoll's timeout down. | 85 |
| Wake-ups of Go's monitor thread, which follows each timer | 64 |
| `epoll_pwait`; `recvmsg`; `sendmsg` | 417; 276; 167 |

A start passes about twelve goroutines, half of them quic-go's. In a profile of 10.6 cores without garbage collection, quic-go
and its socket calls had 4.9, Go's scheduler and monitor thread 2.9, the link and routing code 1.9, and the relay's own
goroutines 0.9. The time is in cache misses: relays that ran a second copy of nearly the same code, shared by 71 processes instead of 529, took 23% more.

## The bound

`go run ./bench/bound [--quic]` replaces each relay with a process that has no table, proofs, pings or frames. It sends a
heartbeat on each link every 250 ms, and passes each 64-byte event down one spanning tree and to an observer, without loss. Three
alternating rounds, in cores, without the emulator:

| Processes | Relays | Observers and publishers | Link packets per relay and second |
| --- | --- | --- | --- |
| Plain UDP | 2.9, 2.9, 3.0 | 0.1, 0.1, 0.1 | 59 to 64 |
| quic-go | 9.8, 9.4, 9.1 | 1.6, 1.5, 1.4 | 95 to 104 |
| relaymesh at a861b4a | 16.8, 16.9, 16.7 | 4.0, 3.9, 3.9 | 121 |
| relaymesh at b125342, with the changes below | 15.2, 14.7, 15.7 | 2.2, 2.2, 2.3 | |

With a heartbeat a second, which the 1.25 s suspension does not allow, quic-go took 7.4 and 1.5 cores (one run).

So on this library and machine, a program that does nothing else needs 10.5 to 11.3 cores, and neither target can be met. The library
acknowledges a lone packet after a fixed 25 ms, and has no setting for it and no ACK_FREQUENCY. It hands each packet from a socket
goroutine to a connection goroutine, and from there to a sending one. Plain UDP would fit, but v1 and the clients are QUIC by definition.

## Changes

| Change | Without | With | Outcome |
| --- | --- | --- | --- |
| Timer slack of 2 ms; relay CPU time, and wake-ups | 1 | 0.93; 0.81 | Kept, in the lab and the systemd unit |
| 4 ms; 8 ms | 1 | 0.93; 0.90 | Not kept: the pacer's quantum is 2.5 ms, and peers expect an acknowledgement within 26 ms |
| The clients' `GOMAXPROCS` follows their load between storms; their cores | 4.0, 3.9, 3.9 | 2.2, 2.2, 2.3 | Kept |
| Observers find names by hash, a batch at a time; core-seconds of recording in one storm's profile | 1.17 | 0.27 | Kept |
| Profile-guided optimization, from a run's relays | 1 | 1.00 | No gain |
| Huge pages for the heap | 1 | 0.97 | Not kept: 2 MiB more per relay |
| Huge pages for the code | | | Not measured: the kernel refused `MADV_COLLAPSE` |
| `GOGC=off` | 1 | 1.05 | Fresh pages cost more than collections |
| No asynchronous preemption | 1 | 1.00 | No gain |
| A scheduler slice of 20 ms for the relays; p99 of 5,000 ends, ms | 842, 794 | 704, 894 | Within the noise. 8 ms gave 762, and 100 ms gave 950 with a late emulator. |

A relay cannot set its own timer slack: it belongs to a thread, and Go applies a call to all threads only without cgo.
A fixed `GOMAXPROCS` of 2 for the clients from the start made the preload take 12 s instead of 1, hence the limit applies only from time 0.

The two kept changes to wake-ups did not shorten storms: the p99 of 5,000 ends was 907 ms before, and 794 to 941 ms in five runs after.

## Storms

The congestion controller hardly limits storms: a run with logging showed 35 stops by a window or the pacer in all, 2 of them after the
first storm had begun, and no socket dropped a packet. One second around a storm of 5,000 ends had 31 core-seconds. quic-go and its socket calls had 9.4 in the
relays, the link and routing code about 10, the clients 4.8, Go's scheduler and monitor thread 2.4, and the emulator 2.0.

## Not tried

- Holding or dropping acknowledgements below QUIC, which would save a third of the packets. It would falsify the peer's round-trip
  samples and delay the repair of a lone lost event by up to a tick.
- A second socket, read only at other wake-ups, for packets as short as an acknowledgement. It would stall bulk transfers.
