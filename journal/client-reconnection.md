# Reconnection behind one address

## Problem

A UDP load balancer binds each source port to one backend. With one of two relays draining and then dead, viewers paused for up
to 14 s: a handshake at the dead one waited 3 s, and a refusal by the draining one was repeated after 0.5 to 1 s.

## Options

Only the last was built. The figures of the others are computed.

| Option | Assessment |
| --- | --- |
| A shorter handshake timeout | It fails paths with a round trip of 750 ms, and abandons handshakes that a busy relay has admitted. |
| A further handshake from a new port every 250 ms | Up to 12 handshakes per client would reach a relay that resumes or restarts, when it has the least CPU time. |
| The same Initial packets from further ports | A relay discards the duplicates, but the connection needs a socket that can switch, which loses batched reads and segmentation. |
| Probes of a reserved QUIC version from further ports | A live relay answers with Version Negotiation, without state or cryptography. The handshake restarts once, from the port that got the answer. It costs a round trip. |

Probes begin only after 1.5 times the address's fastest handshake plus 150 ms, and stop at the first packet of the handshake.
Earlier probes would take the return path from the handshake at a proxy that has one flow at a time.
A client with a single address also repeats the first 8 refusals of a cordoned relay after 50 to 100 ms.

## Result

With 40 publishers and 40 viewers, the longest pause was 0.19, 0.23 and 0.24 s in three runs. In that case the quick retries move
the clients before the relay exits. The probes decide after a kill, which `TestClientPassesAStoppedBackendOfItsOnlyAddress` covers.
