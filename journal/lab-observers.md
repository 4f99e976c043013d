# The last leg of an announcement: from the relay to the lab's observer

## Problem

A storm of 5,000 ends at 600 relays is bound by CPU time. The lab's clients took 20 to 25% of it, the link emulator 5%, and about a
third of the relays' share was their output to the observers. The cold table cost the observers 35 to 42 core-seconds.

## Method

`regional` with 56 relays, 40,000 names and storms of 5,000 ends on 3 cores, which is the load per core of `production`. CPU time is read
from each process's clock, from 20 ms before a storm until 350 ms after it, as the mean of five storms. Other work shared the machine.
The first five rows leave out the 4 of 12 runs in which it took over a tenth of these cores during the storms. Even so,
the p99 of one build ranged from 230 to 320 ms, so only the CPU times support a conclusion. Nothing here was measured at 600 relays.

## Roofline

An observer receives a storm as 330 KB in 280 packets and about 23 wake-ups. Decryption and the kernel's copy are about 0.2 ms of
that. It cost 4.3 ms, including the publishers, and costs 3.2 ms now. Of what remains, quic-go's connection is 35%, its socket reader
17%, its acknowledgements' system calls 13%, Go's scheduler 14%, and reading the stream 6%. No function has more than 8%.
The roofline was not reached. Only an event loop in place of quic-go's three goroutines per packet would come near it, at both
ends. That was not built, because clients and the client port are to stay on quic-go.

## Kept

| Change | Without | With |
| --- | --- | --- |
| Deferred decoding and huge pages together, same relays; the clients' ms per storm | 230, 247, 242, 265 | 174, 181, 175, 184 |
| The same; ms per cold table | 2782, 2472, 2690, 2754 | 2012, 1622, 1930, 2244 |
| The same; ms per steady second | 361, 333, 371, 335 | 289, 269, 295, 295 |
| The same; the relays' ms per storm | 609, 613, 619, 656 | 573, 616, 607, 624 |
| The same; p99 of the ends, ms | 239, 245, 333, 285 | 473, 248, 240, 281 |
| Huge pages for the lab's heap alone; the clients' ms in 0.5 s of a storm | 312, 292, 306 | 269, 260, 246 |
| Deferred decoding alone, with storms 1 s apart, so that some decoding fell into the next one; the same | 284, 287, 288 | 248, 274, 280 |
| A watcher's task runs directly when none is queued; the writer's share of a steady relay, % | 6.1, 6.2, 6.1 | 5.0, 5.0, 4.9 |
| The same; in a storm | 3.8, 3.3, 3.9 | 3.0, 3.1, 3.2 |
| One emulator thread per 32 relays at least; p99 lateness with 120 relays on 3 cores and no raised priority, ms | 852, and twice no preload | 7.7, 8.2, 7.2 |

The client port also read the runtime's memory metrics for acknowledgements, 0.9% of a relay's storm in one profile. It no longer does.

An observer appends each read and its time to a resident buffer, and decodes when the history is written. It decodes at once if a
subscriber waits for a start, if the buffer is full, or on several hosts, where a lost host's history must be complete. The cold
table is still decoded while it arrives (18% of the clients' time), since keeping its bytes would take 2.6 GB at 600 relays.

## Where the leg's latency goes

From the relay's queue to the observer's read, the median is 7 ms, but the 90th percentile is 25 to 90 ms. I expected the
congestion window, but a trace showed 300 KB. A relay that has waited 100 ms for a core reads its acknowledgements that late, and
quic-go counts the wait as round trip. Its pacer then stops a large write after about 40 KB, and the relay waits for a core again.
quic-go takes no receive timestamp from the socket and has no setting for its pacer, so this remains.

## Rejected

| Attempt | Result |
| --- | --- |
| Time slices of 10 ms or 0.7 ms for the relays, the clients under `SCHED_BATCH`, or relays at nice 5, rotated over 84 storms | Median p99 of 249, 266, 244 and 249 ms, against 225. A first series of three runs had shown a gain of 18% for slices of 12 ms. It was noise. |
| Relays at nice 19, with slices of 10 ms | The clients preempt more often and read less at once: 222 to 236 ms per storm, against 190 to 209 |
| One processor for the clients | 27% less CPU time, but one thread gets a third of a core, and the leg's mean rose from 25 to about 100 ms |
| Packets of 1,452 bytes, not 1,200 | About 4% of the clients' time. A session would stall when its path MTU falls. |
| No yield before a watcher's write | No difference |
| Pooled buffers in the decoder, without deferring | The reader's share fell from 26 to 22% in one profile. Deferring replaced it. |

Not built: a minimum interval between a watcher's writes, since 17 of a storm's 23 wake-ups are already more than 10 ms apart, and
changes to the emulator's forwarding, of which 80% is the kernel's. At 600 relays, the publishers issued half of a storm within 6 ms
and 98% within 16 ms. That is unchanged; latencies count from the time of issue.
