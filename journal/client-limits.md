# Limits of clients

All figures are single runs on a 32-core virtual machine that other work kept at a load average of 40 to 300.

## Problem

The release limited only the count of names, and only per session. One token with 12 sessions filled the table in 3 s. One session
with 200,000 names of 1,024 bytes occupied a 100 Mbit/s link for 16 s. Nothing bounded the sum of the sessions' windows and streams.

## What is one credential

| Option | Result |
| --- | --- |
| The token's `sub` | Rejected by reasoning: it is optional, and an issuer may give all viewers one. |
| A hash of the token | Rejected by reasoning: a holder can encode one signature in several ways. |
| A hash of its claims, or of the signed part of a certificate | Chosen. |
| All anonymous clients together | Rejected: one of them could lock out the others. They count per address, or per IPv6 /64. |
| The same under `--dev` | Rejected: all are on loopback. Each session is its own credential there. |

A credential may publish twice what a session may, so that one session cannot use up its credential.

## Bytes

Other tenants' starts wait behind a burst of names, and must arrive within 3 s. 24 MiB take 2 s at 100 Mbit/s, and hold 40,000 names of
629 bytes or 200,000 of 125. With the 200,000 long names behind a 100 Mbit/s shaper, another tenant's slowest start took 1.97 s over
v1 and 1.93 s over v2, and its slowest end 34 ms. The relay's peak RSS was 76 MiB, against 282 MiB for the release. The first version doubled this
burst for a credential like the other limits, which would have made 4 s.

## One credential at many relays

No relay knows what a credential publishes elsewhere, and 600 relays allow 600 times one relay's limit. Counting across the mesh would need a
field that v1 lacks. Instead a credential may hold only as many broadcasts at a relay as the table has free. At N relays that leaves
1/(N+1) of the table. It cannot stop a burst at many relays that is faster than the announcements between them, and it counts names, not bytes.

## Memory

50,000 sessions may each leave 2 MiB unread, so no static limit that real clients can live with bounds the sum. The relay watches its own memory.

| Version, with `max-memory-mib` 256 | Input | Peak RSS, MiB |
| --- | --- | --- |
| Close 1/16 of the sessions, doubling up to all | 24 sessions open 32,768 streams with one packet each | The tenant's session was closed too: memory is freed later than the doubling ends. |
| Doubling up to half, never the last | The same over raw QUIC; WebSocket | 1,027; 325 |
| The same | 160 sessions fill their windows over raw QUIC or WebTransport; WebSocket | 220 to 226; 600 |
| A WebSocket reader yields after each message, and a closed session frees its buffers at once | WebSocket windows | 209 |
| 8 streams per MiB of memory | 100 sessions open all streams at the same moment: raw QUIC; WebTransport | 265; the tenant restarted |
| The same | Sessions open all streams one after another: raw QUIC; WebTransport | 183 to 188; 187 |

Neither library tells how much a connection holds, so the order of closing was at first a guess: the newest sessions of the credential that has the most.
The limit is a setting in all these runs, and the peak is the kernel's `VmHWM`. No run had a control group that enforced it.

## Streams that open at once

quic-go allocates every stream below the highest ID in one uninterruptible loop, about 1 KiB each, and a connection's limit cannot change after its
handshake. webtransport-go then starts a goroutine for each. 100 sessions that each sent one packet took the relay to 308 to 317 MiB of 256, and over
WebTransport ended another tenant's broadcast. The rows below are 160 sessions that open both kinds of streams, with `max-memory-mib` 256 and one core.

| Option | Result |
| --- | --- |
| A relay-wide budget of stream credit, or a low limit | Rejected by reasoning. The limit is fixed before a publisher can be told from a viewer, so idle viewers would leave a later publisher the minimum. A minimum that it can use bounds nothing. |
| quic-go's tracer, to count each connection's streams | Rejected by reading: it is called after the allocation, and allocates for every packet. |
| An own server side of WebTransport, with 32 goroutines per kind of stream; close the sessions with the largest backlog; stop reading the socket meanwhile | 467 MiB, and the tenant restarted: its packets waited behind the others. |
| That, with half the stream limit, and only as many packets per scheduler round as the free memory could hold | 337 and 348 MiB. I took a yield for a barrier. During a collection the connections wait in assists, and the reader runs on. |
| **The first two parts of that, and a gate that decrypts each packet before quic-go and limits the rate of new streams** | 209 MiB over raw QUIC, 218 over WebTransport; the tenant noticed nothing. With 600 sessions, 219. |
| WebSocket: allocate a stream at its first frame, or when it is accepted | 234 MiB became 60. |

The gate reuses the packet keys of the peer transport. It costs 3.6% of the CPU time in `bench sessions`, and 1.7 KiB per session. It finds a connection
by its address, so it passes the packets of a client that changes address and connection ID together. The guard remains for those.
QUIC version 2 has other keys and passed it too, so the listener now offers only version 1.

Chromium's page crashed in about half of the closes by the new server side, until that reset all streams before the capsule, as the draft requires.
Two wrong guesses came first: the connection's early close, and a missing STOP_SENDING on the CONNECT stream.

## Input at each limit

`go test ./test/sessions -run TestSessionsAt -v -every-input -load-duration 5s` sends ten inputs over each transport. It found these:

| Finding | Change | After |
| --- | --- | --- |
| 160 sessions with 1,024 watchers each ended the tenant's broadcast: each started 8 requests per round. | Four sessions per core take turns. | No end in 3 of 3 runs |
| On four cores, requests that had already arrived took the relay to 265 MiB. | No request is accepted above 76%. | 206 to 220 MiB in six runs |
| The socket's reader took 64 packets per round, however long that was. | It takes one per 100 µs of the last round. | With ten times the viewers, the tenant's slowest start and end were 155 and 55 ms, against 814 and 287 (one run each). Three later runs had 0.9 to 1.0 s and 116 to 269 ms, so the gain is not established. |

## A million requests at once

`go test ./test/sessions -run TestSessionsAt -v -every-input -sessions 1000 -max-memory-mib 4096 -load-duration 6s` makes 1,000 established sessions
send 1,100 requests each to one core. That ended the tenant's broadcast, because a ping needs about six rounds of the scheduler.
The table has the longest round of each half second, in single runs.

| Step, each on top of the last | Watchers of empty prefixes | Watchers of 10,000 names |
| --- | --- | --- |
| Before | 230 to 715 ms | 140 to 860 ms with 600 sessions, and an end |
| Drop bursts at the gate while CPU time is short | No gain; removed | |
| The gate limits requests to 5,000 a second per core, beyond an allowance per connection | 0 to 120 ms | 35 to 680 ms |
| Large outputs for new watchers take turns, 16 per core and round, and one per session | | 5 to 80 ms |

The output was first taken for the only cause. A profile showed a third of the CPU time in quic-go's allocation of streams that nobody had accepted yet,
and nearly all of those were within the 32 free streams of a packet. One end remained while the rounds were short. The tenant then shared a process with the load, which
probably starved it. It now has its own.

WebSocket clients do not pass the gate. Their streams are allocated one message at a time.

## Packet size

quic-go starts at 1,280 bytes of payload, which a path with an MTU of 1,280 drops, and it never lowers a discovered size. Client sessions therefore
use 1,200 bytes without discovery, which costs a fifth more packets than 1,452. Discovery on loopback only was rejected: a tunnel can end there.

## CPU time of a lightly loaded session

One relay on one core, with no peers:

| Load | CPU time | Wake-ups |
| --- | --- | --- |
| None | 0.5 ms/s | 4/s |
| 1 publisher; 5 publishers | 3.6; 6.6 ms/s | 22; 46/s |
| Those, and 40 ends a second from one of them to one watcher | 36 ms/s | 235/s |
| 5,000 names to a new watcher | 3.2 ms, of which the watcher's encoding is a fifth and the rest quic-go and the kernel | 8 |

Nothing was changed for these. Reading a ping's answer at the next tick would save one timer per tick, but would also change when a publisher counts as slow.

## Shed sessions on the event loops

With the built-in server, 160 publishers that sent long names faster than their rate took a relay to 251 to 306 MiB, at a limit of 256 MiB. On quic-go it had been about 100 MiB.

| Attempt | Peak |
| --- | --- |
| No larger window for a stream whose reader is slow | 213 and 249 MiB on a starved host. Dropped. |
| With that, checking for an emergency each millisecond instead of every 10 | 265 to 297 MiB. The guess, that buffers doubled together, was wrong. |
| **Discarding a shed session's unread input** | 180 to 222 MiB in six runs |

A heap profile showed that the guard had closed the sessions in time. Their buffers stayed readable, and the relay went on publishing the names in them.
