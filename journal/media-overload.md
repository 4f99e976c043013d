# Media under overload

All runs are on loopback, on 4 cores of a shared machine whose load was between 20 and 400. Each figure is one run unless it says otherwise.

## CPU time

With 2,000 viewers of 3 Mbit/s on one core, the release wrote to all of them in turn. None got its frames, and the
excess waited in Go's run queue, together with heartbeats.

| Option | Verdict |
| --- | --- |
| Limit the number of viewers by feedback from the scheduling delay | Not built. It needs a cost per viewer, oscillates, and sheds viewers during any storm or on a busy host. |
| Serve the oldest subscription first, and shed those that starve | Chosen. It needs no estimate of capacity, and a viewer is shed only if other viewers took its time. |

`bench herd --clients 2000 --frame-interval 33333us --frame-bytes 12500 --group-frames 30`:

| Build | Viewers with 90% of their frames | Tenant's slowest start or end, ms |
| --- | --- | --- |
| Release | 0 | 10,997 |
| Strict order by age, rounds of 128 cost units | 232; 235 | 241; 267 |
| Rounds of 1,024 | 245; 247 | 254; 171 |
| Passes of up to 200 ms | 253; 547 | 66; 78 |
| That, and a goroutine for every write that may block | 181 | 1,122 |
| Those goroutines only for further processors (kept) | 328; 386 | 126; 161 |

No run had a restart. The admission of handshakes changed between the runs, which explains part of the spread. The last row equals the fourth
on one core. A relay sheds all that have waited for 1.5 s together, so it ends below its capacity unless viewers return.

Two wrong guesses. A strict order shed viewers at a slight overload, where combining two frames per write would have served all; passes
fix that. And I blamed the machine for three runs of `bench sessions` on 16 processors that shed viewers, until the release passed under the
same load. A write of more than one packet blocks, and its worker was replaced only after a scheduling delay, so throughput fell just when
frames began to combine. On one core that same delay is what keeps the run queue short.

A relay with nine viewers on a busy host shed one of them 0.4 s after a reroute, in the Chromium suite. Each group's writer added its own wait to that
of the subscription, so the 30 groups of a backlog multiplied it. A time now counts once. Every writer that was held back also asked again every 10 ms;
now only the first of a subscription does. In `TestGroupsThatWaitTogetherShedNoSubscriber` that lowers the cost per viewer from 67,000 to 9,000 units.

## Memory

The release trimmed a track only when it was written, kept at least 256 KiB of each, counted lengths and not allocations, and kept a read
buffer of up to 64 KiB per open group. Groups are now lists of chunks, and a full cache is evicted as a whole, by size times age.
An equal share was rejected by reasoning: among 160,000 idle tracks it leaves a video 6 KiB.

| `bench tracks` | Release: peak RSS, MiB | Now |
| --- | --- | --- |
| 15,000 frames of 250 kB, `--max-cache-mib 512` | 8,587 | 496, under `prlimit --data` of 768 MiB; 3,442 refused within 21 ms |
| 30,000 duplicates at 10 frames a second | 457, and 0.88 cores | 37, and 0.05 cores; 28,976 refused within 25 ms |
| 160,000 tracks, default settings | 3,420; 28,930 never answered | 3,381; all served |
| 260,000 tracks, `--max-cache-mib 16384` | | 5,376; 10,000 refused within 37 ms |

A track with one subscriber and an open group took 20 to 40 KiB, most of it QUIC streams and three goroutine stacks. With a factor of 1.6 from cached
bytes to resident bytes the first row reached 620 MiB, so the factor is 2. 160,000 tracks cannot fit the former default of 1,024 MiB, so the default
now follows the host's memory, and keeps 1,024 MiB for frames.

## Slow viewers

A viewer behind 2 Mbit/s and a round trip of 40 ms watched 3.1 Mbit/s for 30 s. The table has the frames that arrived in order and within 1.5 s,
with queues of 50 and 300 ms.

| Relay | Raw QUIC | WebTransport |
| --- | --- | --- |
| moq-relay 0.17.10 | 498; 499 | The Go client cannot connect |
| Release | 507; 511 | 79; 67 |
| Now | 508; 511 | 512; 508 |

The WebTransport library has no stream priorities, so five seconds of groups shared the link equally. The forwarder now orders a client's writes
itself. The protocol expires a superseded group at once if the maximum latency is 0. That is most clients' default, and would lose the last
frames of groups and everything after a reroute, so 0 keeps its meaning of 5 s.

## Gaps and error codes

Nothing on the wire tells an unused group number from a lost group. A gap counts as unused once data has flowed for 2 s after it, or if it is under
1.5 times the track's smallest step. The second rule misses a group that is much shorter than all others, if it is also overtaken and then lost with its link.

moq-dev's current error table is not sent to clients or peers: the release retries only after the old codes, and cannot be told from other clients.

## Cost per viewer: target missed

`bench sessions` on all 32 cores. The first two rows alternated; the last ran three times in succession, minutes later. The target was 50 µs and 65 KiB.

| Build | CPU time per viewer and frame, µs | RSS per viewer, KiB |
| --- | --- | --- |
| Release | 71; 78; 79 | 96; 95; 96 |
| Any number of workers | 78; 87; 92 | 98; 101; 102 |
| At most one worker per four processors while they progress (kept) | 79; 72; 78 | 106; 102; 101 |

The forwarder's workers take 13% of the time, half of that inside quic-go's `Write`. The connections' loops take 48% and their
system calls 18%. That profile is flat: a frame and its acknowledgement each wake a connection whose state is probably out of the
CPU's cache. Without the forwarder about 65 µs would remain. After a collection a viewer holds about 45 KiB of heap, mostly TLS and QUIC state,
and 28 KiB in six goroutine stacks; the rest is fragmentation and garbage. Both targets need clients on a QUIC event loop.

A later profile, of 1,980 viewers on two processors with the stream gate, had 70 µs and 120 KiB:

| Part | Share of the CPU time |
| --- | --- |
| quic-go's connection loops: packing 24%, acknowledgements 15%, the rest mostly `select` and timers | 49% |
| Its send goroutines, of which `sendmsg` is three quarters | 21% |
| Its socket reader, with `recvmsg` 6% and the gate 3.6% | 14% |
| The forwarder, half of it in quic-go's `Write` | 13% |

This project's own code is about a tenth, so on quic-go the bound is near 63 µs. Live memory is 50 KiB of heap, of which TLS and packet keys are a third, and
28 KiB of stacks, so the bound is near 78 KiB with no garbage at all. Nothing was changed for raw QUIC. The own server side of WebTransport has three goroutines fewer:
after a herd of 3,333 the relay had 483 and 563 MiB, against 650 (single runs).

With 2,000 viewers, collecting at 200% whenever a relay had many sessions cost 129 KiB per viewer. It now applies only while sessions arrive.

## Cost per frame across a link

`bench tracks --tracks 10000 --frame-interval 1s --rate 1000`, alternating. The new build also has the new peer transport.

| Build | Origin, µs per frame | Edge, µs per frame | Edge's peak RSS, MiB |
| --- | --- | --- | --- |
| Release | 21.2; 18.5; 20.5 | 24.9; 18.3; 25.2 | 349; 350; 348 |
| Now | 18.1; 20.6; 17.8 | 16.5; 20.6; 17.0 | 277; 276; 277 |

Reading peers' group streams on the event loop would save a goroutine per track, and by the profile a fifth of that time. It was not built,
because the fan-out of a frame to thousands of viewers would then run ahead of announcements.

## Short groups on a congested peer link

A write of up to 1,500 bytes was copied and returned at once, so nothing bounded or cancelled such streams. 240 tracks send one group of 600 bytes
every 100 ms over a line of three relays, whose first link has 1 Mbit/s for 40 s. Single runs:

| Version | Sender's RSS, MiB | Next relay's RSS after the recovery, MiB |
| --- | --- | --- |
| Before | 334 and rising | 297, with 22,900 goroutines |
| Writes block in a backlog, and the short rest of a started stream goes first | 481: each cached group had a stream and a goroutine | 124 |
| Also one new stream per subscription at a time (kept) | 108, level after 24 s | 124 |

Groups leave oldest first, so an outage shorter than the cache loses none. The price is that frames are up to 15 s late while the congestion lasts.
