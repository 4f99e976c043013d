# What a storm's packets cost

## Problem

In `uneven-storm` at cd6d6e41, QUIC took 11.3 of the relays' 86 core-seconds and their socket calls another 11.3. Each packet also costs a wake-up and the lab.
Figures are for 600 relays on 32 EPYC cores of a virtual machine, from 8.5 to 12.5 s, with the seed 5203 and one run each.

A scratch build counted the packets that relays sent:

| Thousands | Within a region | Between regions | To clients |
| --- | --- | --- | --- |
| Full, with data | 378 | 19 | 306 |
| Partly filled, with data | 597 | 49 | 202 |
| Copies | 622 | 67 | 0 |
| Only an ACK | 33 | 2 | 10 |
| Only a PING, or only flow control | 1 | 0.1 | 16 |
| Lost | 0 | 1.5 | 0 |

I had expected acknowledgements, probes and window updates to matter. They are 3%. The copies within a region were 27%, and repaired nothing.

## No copies on a short path without loss

A copy lets a lone packet's acknowledgement be deferred, and [had seemed free](peer-quic.md), since it shares a segmented message with its original.
The copy of a burst's last packet does not: a short datagram ends a message. The burst's other packets had no copy, so they asked for prompt acknowledgements.

| Option | Outcome |
| --- | --- |
| A probe after 25 ms without a further packet | Not built: its timer wakes a quiet relay once more per event. |
| Never copy on a short path | Not built: at 1% loss, 1% of lone announcements would wait for a heartbeat. |
| **Copy for 2,048 packets after a loss** (227b9bf0) | At any loss rate, at most one of 2,048 packets is lost without a copy. |

Within regions, copies fell from 622,000 to 13,000 and ACK-only packets from 33,000 to 1,100; that run also had [batched wake-ups](wake-up-batching.md). In a run without those, QUIC took
9.9 core-seconds instead of 11.3. Huge pages on half of the relays explain about 0.4 of the difference.
**Cost:** the first loss on such a path waits for the next packet. If only routine packets follow, that is up to 0.5 s.

## Small gains, measured within one run

Whole runs differ by 10%. A scratch build therefore chose each variant at random in each relay, so that one run compares about 287 edges with 287 others.
Errors are one standard deviation. Two factors without any effect gave −0.9% to +0.8%.

| CPU time of an edge | Start and cold table | Steady | 5,000 ends | Ends and starts | Kept |
| --- | --- | --- | --- | --- | --- |
| The heap on huge pages (777f452b) | +9.8% ± 0.6 | −4.8% ± 0.6 | −7.5% ± 0.9 | −5.9% ± 0.7 | Yes |
| The code on huge pages | −0.3% | −0.2% | +0.4% | +0.4% | No |
| Loading a connection's state and keys before its first packet | −0.7% | −0.6% | −0.8% | −0.9% | No |
| Profile-guided optimization, from 140 relays of the same scenario (seed 5204) | +3.3% ± 0.5 | +1.5% ± 0.6 | +0.5% ± 0.5 | +0.5% ± 0.4 | No |
| A cache of eight streams before the map (seed 5204) | +0.2% | +0.1% | +0.1% | −0.2% | Yes |

- **Huge pages** were [rejected before](storm-cost.md) for their RSS, which grows by 4 to 5 MiB. Near saturation, 6% of every relay is worth that. The memory guard cannot see the rounding, so a relay with a limit below 1 GiB keeps small pages.
  They cost the cold table: its page faults took 11 to 14 core-seconds instead of 3, of 55 to 80. This machine returns free blocks of 2 MiB to its host, and
  keeps smaller ones. Small pages that it had never touched were as slow: 97 of 432 core-seconds with 1,000 relays. Populating the heap at the start would only move that time.
- **The stream cache** is below this method's resolution. In profiles the lookups for incoming frames fell from 0.25 to about 0.1 core-seconds. Those for acknowledged messages remain.

## Not worth a change

| Suspect | Measurement |
| --- | --- |
| Go's collector, monitor thread and futexes | 0.45, 0.10 and 0.04 core-seconds |
| Probe timeouts against a relay that batches its wake-ups | 106 for 890,000 packets. The batch interval and the acknowledgement delay overlap, since both count from before the packet's arrival. |
| Send and receive buffers of fixed blocks | With batched wake-ups an edge allocates 1.8 MB for them in a whole run, and a large gateway 32 MB. Not built. |
| `BenchmarkJoinAndLeave` beside 100 viewers, against d9f5f8de | 18.6, 27.1 and 17.8 µs against 14.7, 17.5 and 14.0. The profile shows no single cause, and it was not fixed. A new watcher in `bench edge announce` costs 0.72 and 0.77 ms against 0.75 and 0.81. |

## What remains

QUIC takes 8.6 of 64 core-seconds: 1.8 for encryption, 3.0 for incoming frames, and the rest for building packets and buffers. Most of that is first touches of cold memory, so it follows the number of packets.
Of the 890,000 within regions, 440,000 are partly filled and carry control frames or stamps.
