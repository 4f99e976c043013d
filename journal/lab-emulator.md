# A cheaper link emulator

## Problem

The release's emulator took 2.3 cores in steady `production`. It had one socket per link end, so the 19,800 links of `dense`
needed 39,600 descriptors on a machine that allows 20,000. Its 16 threads each woke every millisecond and scanned their ports.

## Roofline

A forwarded packet needs one receive and one send through loopback, about 8 µs on this virtual machine with cold caches, and
usually the wake-up of its relay. That is an interprocessor interrupt, which `perf` puts at a quarter to a third of all the
emulator's time. At the 100,000 to 130,000 packets a second of the release's relays, this gives 1.4 to 1.7 cores. After the
changes, 87% of the profile is the forwarding itself, and 8% the ticks.

## Changes, each alone

`go test ./internal/lab/netem -bench Heartbeats`, on 8 cores with other load, three alternating runs, in cores. No process is woken.

| Variant | 1,600 links, 25,600 packets/s | 9,000 links, 144,000 packets/s | 20,000 links |
| --- | --- | --- | --- |
| The release | 1.12, 1.08, 1.01 | 2.63, 2.60, 2.51 | Out of descriptors |
| Shared sockets and a timing wheel, 16 threads | 1.01, 0.97, 0.92 | 2.13, 2.14, 1.94 | 3.3, 3.5, 2.4 |
| Threads by load (first rule) and a wheel, a socket per end | 0.47, 0.46, 0.54 | 1.72, 2.26, 2.29 | Out of descriptors |
| All three (first rule) | 0.46, 0.47, 0.40 | 1.49, 1.66, 1.52 | 3.1, 3.1, 2.6 |
| All three (final rule), in a later series | 0.51, 0.56, 0.57 | 1.83, 1.87, 1.92 | |
| The release in that series | 0.93, 1.07, 0.87 | 2.54, 2.84, 2.44 | |

At 20,000 links the benchmark's two senders reached 206,000 to 305,000 of the intended 320,000 packets a second.

With the release's relays in both labs (`production` with 8,000 names, 32 cores shared with other work, alternating):

| | The release's lab | This one |
| --- | --- | --- |
| Steady cores | 2.29, 2.27, 2.37 | 1.94, 1.85, 1.82 |
| Core-seconds in the first second of a storm | 2.18, 1.88, 1.97 | 1.56, 1.31, 1.77 |
| Core-seconds of the preload | 4.9, 5.8, 4.8 | 4.0, 4.8, 3.6 |
| Lateness in the storm's phase: p50; p99, ms | 0.7, 0.7, 0.9; 6.1, 6.7, 18 | 0.6, 0.6, 0.6; 2.3, 4.6, 3.3 |

## What failed, and what was left out

- **The first rule for threads** activated one per pass that ran late. A storm's passes take many milliseconds, so threads were
  deactivated faster than they came: the p99 lateness of `BenchmarkStorm` was 37 to 74 ms, against 5 to 13 ms for the release.
  Now each shard that missed a tick activates a thread. In the later, noisier series it was 23, 37 and 82 ms, against 8, 27 and 115 ms.
- **A fixed, smaller number of threads** had already failed in [storms](lab-overhead.md).
- **One socket per thread** would overflow: with the kernel's default `rmem_max`, it buffers 400 KB for all its links. A socket
  serves one link end per 64 KiB that the kernel grants.
- **`sendmmsg`** was not built. The entry into the system call was under a tenth of a send, and the rest is per packet.
- I expected the ticks to be most of the cost, as in an idle mesh. With real relays, the packets and wake-ups are.
