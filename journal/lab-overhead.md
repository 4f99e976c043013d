# The lab's own overhead

## Problem

The lab's clients and link emulator share the relays' cores, so their CPU time and their scheduling delay are part of
every reported latency. In `production` at 120 relays they took about a quarter of all CPU time: 3.5 cores beside the
relays' 11.

`perf` showed wake-ups, not data handling. In the emulator, 36% of the samples were in `sendmsg`, mostly waking the
receiver, 18% in its 1 ms sleep, and 32% outside the forwarding loop, in the Go runtime. In the clients, the scheduler
and quic-go's three goroutines per packet dominated; recording the announcements was 9% during a storm.

## Method

Two or three meshes side by side, three rounds, on a 32-core virtual machine with other load. Unless stated, each had
120 relays, 6,000 broadcasts and a storm of 2,500 ends on its own 8 cores, which is nearly the density of `production`,
and the variants rotated over the cores. Compare only within a row: the other load and the relay's code changed between
rows. None of this was measured at 600 relays.

| Change | Without | With | Outcome |
| --- | --- | --- | --- |
| Raw system calls and no locked threads in the emulator (96 relays, all cores); steady cores | 1.24, 1.42, 1.03 | 1.08, 1.33, 0.98 | Kept. Less than the profile suggested. |
| The relay's socket wrapper for the clients (same runs); steady cores | 0.91, 1.07, 0.85 | 0.83, 1.01, 0.79 | Kept |
| Relays under `SCHED_BATCH`; storm p50, ms | 237, 212, 208 | 190, 191, 191 | Kept |
| The same; storm p99, ms | 673, 618, 692 | 470, 642, 608 | |
| A time slice of 10 ms for the relays; p99 of 5,000 ends and of 5,000 starts over the floor, one run each | 1.75, 4.2 | 1.57, 3.8 | Kept |
| Relays at nice 19, not 10 (12,000 broadcasts, 5,000 ends); storm p99, ms | 2090, 992, 1120 | 1092, 4374, 1375 | Rejected: other processes starve the relays. All three runs had restarts, against one. |
| One emulator shard per 4 cores, not 2; p99 lateness in the storm, ms | 4.6, 4.6, 5.1 | 12, 29, 16 | Rejected |
| One shard per 8 cores; the same | 4.6, 4.6, 5.1 | 295, 393, 180 | Rejected. A saturated scheduler gives each thread only a share of a core. |
| One shard per core; the same | 9.2, 6.1, 5.6 | 5.1, 4.1, 4.1 | Rejected: 25% more emulator CPU, and no better storm latency |
| Clients with `GOMAXPROCS` 2, not 8; steady cores | 0.74, 0.67, 0.83 | 0.62, 0.45, 0.57 | Not kept: it caps the rate at which observers read a storm. It ran with the 4-core shards. |
| A timer slack of 1 ms for the relays; steady relay cores | 4.0, 4.2, 4.3 | 3.9, 4.0, 4.1 | Too little for a switch, which was removed |
| `--pin-relays`; storm p99, ms | 1084, 719, 685 | 815, 442, 496 | Kept as a switch. Ends and starts together: 793, 951, 878 against 953, 713, 857. |

## Charts of the report

Every relay process is the same binary, so a chart library's start-up cost counts 600 times. `gonum.org/v1/plot` made an
empty program 9.8 MB, and parses its fonts at start-up (184 KB of heap). `go-analyze/charts` made it 3.8 MB and loads its
font on first use, so it was chosen. `go-echarts` was not tried: its pages load a script from the network.
