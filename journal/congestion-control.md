# Congestion control on peer links

This entry describes peer links on a fork of quic-go. [An own QUIC](peer-quic.md) has since replaced that.

## Problem

A peer link carries heartbeats for minutes, and then a 350 KB storm or a 4 MB table, over up to 340 ms at 1% random loss.
With quic-go's Reno at 150 ms a table takes 21 s and a storm 2.2 s; the promises allow 3 s and 5 s over several hops.
An early prototype with a fixed pace of 8 MB/s was fast, but sent 1.8 times the payload through a 10 Mbit/s bottleneck.
BBR for this library is in another module's `internal` package, and needed 0.55 s for a 250 KB storm in the same prototype.

Unless stated, figures come from the virtual-time tests in `internal/transport/peerquic`. `docs/transport.md` has the
rules and the final figures.

## What each part gains

Each row changes one thing. Medians of 10 seeds, taken before the last three changes of the next section. Lossy path:
150 ms, 1%. Bottleneck: 10 Mbit/s, 80 ms.

| Variant | Lossy: table, ms | Storm after it, ms | Bottleneck: table overhead | Storm overhead |
| --- | --- | --- | --- | --- |
| Chosen | 437 | 81 | 1.17 | 1.06 |
| Reno | 20,710 | 2,175 | 1.11 | 1.05 |
| Initial window 14 KB | 1,182 | 81 | 1.06 | 1.15 |
| Initial window 1 MiB | 424 | 81 | 1.29 | 1.06 |
| No jump to the measured rate | 677 | 81 | 1.17 | 1.06 |
| First flight paced at 8 MB/s, not 50 | 626 | 115 | 1.16 | 1.05 |
| No duplicates | 437 | 227 | 1.17 | 1.05 |
| No memory of a bottleneck | 435 | 81 | 1.17 | 1.74 |
| Initial stream window 512 KiB, not 8 MiB | 1,006 | 81 | 1.16 | 1.05 |
| Initial stream window 2 MiB | 698 | 81 | 1.17 | 1.06 |

The floor for the storm is 75 ms of delay and 3 ms of serialization. The initial window is the largest that keeps a table's
overhead below 1.2. Real sockets through the lab's emulator gave 574 ms and 82 ms (`BenchmarkStormOverEmulatedLink`, one run).

A storm has 250 packets, so at 1% it loses one with a probability of 92%, and with duplicates 2.5%.
On 36 real relays in 12 regions (50% v1, 8 shared cores, three alternating pairs of runs), the p99 of ordinary ends was 181,
202 and 178 ms with duplicates, and 241, 304 and 229 ms without, over a floor of 174 ms. For 5,000 ends at once it was 341, 711
and 193 ms against 462, 923 and 415 ms; other load on the cores explains the spread.

Forward error correction would cost about a tenth of the bytes of duplication. It was not built: the receiver must decode
it, so it needs negotiation below QUIC, whereas any QUIC stack discards a duplicate.

## Faults found on the way

| Symptom | Cause and change | Before | After |
| --- | --- | --- | --- |
| Overhead behind a 5 ms queue | The queue is below the 20 ms tolerance, so the window grew until 20% was lost. Shrinking at 5% loss gave 1.25; ending the exponential growth too gave the rest. | 1.34 | 1.12 |
| On real relays, a few links sent storms at 1 MB/s | A peer without CPU time overflowed its socket buffer during the table, which was remembered as a bottleneck. The memory now starts at 1 s if the loss came with more than 250 ms of delay. | storm 175 ms | 78 ms |
| The same, in one simulated seed of 200 | The smoothed round trip missed that delay when the loss was judged before or after it. The flight's peak round trip now decides. | 15 of 3,600 seeds | 0 of 3,600 |
| No duplicates ever again on a v2 link after one overflow | Only a fast flight of 256 KB cleared the bottleneck, and v2 sends none. Writes of up to 16 KiB are now duplicated regardless. | | |
| Table overhead in one seed of 20 | An early loss enabled duplicates before the bottleneck had been measured. They now wait for 256 KB of acknowledgements. | 1.22 | at most 1.19 in 80 seeds |
| Slow table to a peer that pauses for up to 100 ms | Late acknowledgements looked like a queue, and stopped slow start. | worst of 150: 2,463 ms | 1,400 ms |
| A storm overflowed a known bottleneck at 340 ms | Pacing at 1.25 windows per base round trip. The smoothed round trip gave 4 of 60 runs, and a gain of 1.15 the rest. | 17 of 60 runs | 0 of 120 |

One test failed in 2 of 1,000 runs on four cores and in 0 of 1,000 on one: a storm stopped until the next packet arrived.
The cause is in quic-go: `sendPackets` returns because the send queue is full, the queue drains before `run` checks it
again, and nothing is scheduled. Storms of 173 ms on four cores, at a round trip of 340 ms:

| Variant | Late storms | Worst, ms |
| --- | --- | --- |
| A write without a deadline | 8 of 7,600 | 294 |
| A write that is repeated every 25 ms, as the relay's is | 14 of 7,600 | 198 |
| A scratch copy of the library that sets `pacingDeadline = deadlineSendImmediately` at those two returns | 0 of 7,750 | 173 |

A relay therefore loses 25 ms on about one link in 500, which is rarer than a double loss. The library has no call that
only wakes its sender, so there is no workaround. The tests run on one core.

## Storms that are minutes apart

A remembered bottleneck used to be forgotten when its memory expired, so every rare storm overflowed it again. Now the
burst's first 40 KiB test it (`internal/congestion/probe.go`). Worst overhead of five storms, 5 minutes apart, after a table:

| Variant | 10 Mbit/s, 17 to 340 ms, 0 or 1% loss | 10 Mbit/s, 10 ms queue | 2 Mbit/s, 80 ms |
| --- | --- | --- | --- |
| Forget on expiry (5 seeds) | 1.76 | 4.37 | 5.24 |
| Probe (10 seeds) | 1.18 | 1.37 | 4.81 |
| Also remember a rate that is measured only after the heavy loss, and leave slow start on a confirmation (5 seeds) | 1.10 | 1.37 | 1.12 |
| Pause after the probe, judged by its last round trip and staying in slow start (5 seeds) | 1.76 | 1.37 | 1.11 |
| Pause, judged by its longest round trip, leaving slow start (20 seeds) | 1.09 | 1.38 | 1.11, and 5.24 in one later run |
| Chosen: also take any measured rate at the second heavy loss (20 seeds; 60 at 2 Mbit/s) | 1.09 | 1.37 | 1.11 |

The pause took the median storm at 340 ms from 848 to 692 ms. The price of the probe is one round trip for the first storm
after a bottleneck has gone: 226 ms instead of 81 at 150 ms, and 385 (226 to 552) at 1% loss, since it is not duplicated.

A bottleneck that no burst has met still costs 1.8. No controller avoids that and also delivers a storm in one flight: a link
may be capped just before the storm, and the first feedback comes a round trip later. Of a 350 KB flight, 10 Mbit/s with a 100 ms
queue passes 134 KB, so 1.2 allows a first flight of about 185 KB. Every v1 storm on every fast path would then take one more
round trip, three times the floor instead of 1.1.

## Failed: curing an overloaded cold start in the transport

With 100 relays on 8 cores and 40,000 broadcasts, seconds of claims queued at busy peers, leases expired, and subscribers saw
restarts. The machine had other load, so only large differences count.

| Attempt | Result |
| --- | --- |
| Cut the window to 150 ms of queue whenever one round-trip sample exceeds that | Scheduling noise cut wide-area windows to 11 to 30 KB. Restarts fell from 337,000 to 173,000 in one pair of runs. In another, on 6 cores, the mesh did not converge in 45 s, against 33 s. |
| Let the socket's reader drain its backlog before a stream's reader continues | The p90 delay of heartbeats on local links fell from 750 to 380 ms, and the first pair of runs looked like a win (611,000 to 182,000 restarts). Three alternating pairs then gave 1.0 to 3.1 million against 0.19 to 0.85 million. The backlog only moved to stream buffers, where it no longer slowed the sender. |
| The same with a 1 MiB stream window | 604,000 restarts in one run: no gain. |

None was kept. The restarts went to 0, with and without loss, once routing sent fewer claims and the link layer limited the
claims that a peer has not applied.
