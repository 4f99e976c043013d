# Client transports

Measurements are single runs over loopback on a shared 32-core AMD EPYC, with Go 1.26, quic-go v0.66.0 and Chromium 156.

## Pinging a client that we did not write

A publisher is lost after 1.25 s of silence, but moq-lite has no ping and quic-go has no call that sends PING.

| Way to elicit a packet | Result |
| --- | --- |
| `KeepAlivePeriod` of 250 ms | Rejected from the source: it is fixed at the handshake, before a session is known to publish. |
| A probe stream, or QMux's own ping | Rejected from the source: the page's script answers, so a busy page would be lost. |
| Open and reset a unidirectional stream | Works everywhere, but needs stream credit and wakes the application. Used only if the client has no datagram support. |
| A QUIC datagram; a WebSocket ping | Chosen. The network stack answers. |

quic-go reports arrivals through a counter, or through a qlog tracer that builds an event for every packet. `Ping` reads
the counter once, when the acknowledgement is due, and repeats the probe with backoff up to 200 ms.

Slowest of about 35 pings while the client's event loop was blocked for 4 s: Chromium over WebTransport 38 ms, Chromium
over WebSocket 8 ms, Node over WebSocket 3.98 s. Node has no other thread to answer from.

## Dating a publisher

`Ping` first returned only success, which the relay dated at the call. That was too late in three ways.

| Defect | Error |
| --- | --- |
| QUIC, after a gap: a round trip that ended early in a polling interval counted as if it had ended at the poll | Up to 200 ms |
| Any packet that arrived after the call counted, although it was sent earlier | The one-way delay |
| WebSocket: messages that had waited through a pause of the relay counted | The length of the pause |

| Option | Result |
| --- | --- |
| After a round trip, wait for one more packet | Rejected by reasoning: it corrects only the first defect. |
| Accept only round trips that began during the call | Rejected by reasoning: polling cannot tell that in one interval, so each tick needs two probes. A publisher whose ping waits behind media would be lost. |
| Return the earliest time that the measurements allow | Chosen, as one implementation for all transports. Input with no round trip is dated 750 ms before its arrival. |

The earlier date lags by up to two round trips, so the publisher timeout now runs from the last input, and a returning
publisher holds the origin's proof until its dates have caught up. With a round trip of 748 ms, 10 of 10 publishers
stayed routed, and returned 1.2 s after a silence.

One error remains possible. quic-go times an acknowledgement when it reads it, and publishes the sample later. A stall of
under 350 ms between those two steps is too short to count as a gap, and dates the publisher late by that stall.

## Noticing a restarted relay

quic-go sends no stateless reset for a packet of 42 bytes or less, and its own keep-alive is shorter than that even with
the longest connection ID. The Go client therefore keeps a session alive with a 24-byte datagram.

## Cost of 10,000 idle sessions

The listener alone, without the relay's own state and goroutines, after a garbage collection:

| Transport | Heap, KiB per session | Stacks, KiB per session | Goroutines per session | Cores in all |
| --- | --- | --- | --- | --- |
| Raw QUIC, client probe every 2 s | 31 | 8 | 2 | 0.74 |
| WebTransport, client probe every 2 s | 45 | 31 | 10 | 0.80 |
| WebSocket, relay ping every 15 s | 12 | 4 | 1 | 0.10 |

Each keep-alive costs the relay about 150 µs on all three, so the client's period decides the idle load. The QUIC memory is
TLS and connection state inside the libraries. QMux is small because it has no send buffers (a write blocks until its
bytes are in the outgoing message), starts its writer on demand, and takes message buffers from a pool.

## Open: the stream limit is granted before authentication

QUIC's initial stream limit is chosen before the ALPN is known, and quic-go cannot raise it later. The 32,768 streams that
a raw QUIC subscriber needs are therefore granted to every connection. One packet with a high stream ID allocates all the
lower streams, and webtransport-go starts a goroutine for each. A connection without a session is closed after 10 s, but
nothing limits the number of such connections. A fix needs an adjustable limit in quic-go, or a second port.

## Stream credit in a burst

`TestStreamCreditIsReturned` failed in about 1% of runs with a local INTERNAL_ERROR. quic-go v0.66.0 queued one MAX_STREAMS frame per completed
stream, and closed the connection at 16,384 queued frames, so a session that completed half of its stream limit at once could be lost. v0.67.0 keeps only the
latest frame: 0 failures in 1,440 runs, against 7 in at most 720. [The peer library](subscriptions.md#stream-credit-on-peer-links) had the same defect.
