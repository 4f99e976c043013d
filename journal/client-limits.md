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

Open: quic-go allocates every stream below the highest ID in one uninterruptible loop, webtransport-go then starts a goroutine for each, and the
initial limit cannot be raised later. So the simultaneous case is not bounded, and the test has the sequential one. Neither library tells how
much a connection holds, so the order of closing is a guess: the newest sessions of the credential that has the most. The limit was a
setting in these runs, and the peak is the kernel's `VmHWM`. No run had a control group that enforced it.

A later run of the simultaneous case reached 308 to 317 MiB over raw QUIC. A relay-wide budget of stream credit was rejected by reasoning: the limit is
fixed before the handshake, when a publisher cannot be told from a viewer, so idle viewers would leave a later publisher only the minimum.
A minimum that a publisher can use bounds nothing.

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
