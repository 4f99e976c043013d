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

## A publisher whose only relay drains and restarts

Its leases run from the start of a default drain, so that its names end within 5 s if the relay stays away. The drain, the restart
and the takeover must fit into them.

| Attempt | Result |
| --- | --- |
| Overlap the wait for subscriptions with the delay for the last output | With a link of 250 ms one way, the gap stayed at 0.82 s. |
| End the handover four round trips of the longest link before the lease | No gap in 5 of 5 runs. Kept. Behind links above about 150 ms, transit subscriptions have less time to move, and resume after the exit instead. |
| Also subtract four round trips of the publisher | With 150 ms on both paths the drain took 2.1 s instead of 3.2, but the gap was 0.89 s. |
| Go on stamping up to the time at which the renewals stopped | A wrong guess that this publisher's evidence was old: 0.82 s. Not kept. |
| Apply a peer's report of the drain before the lease items of its frame | The name had always ended 0.78 s after the exit, because the new process ended its predecessor's set just before it read that report. Alone it left 0.75 s; with the publisher's round trips there is no gap. Both are kept. |
| Renew until the handover, so that a standby there can start | It started in time, but the names of a relay that stayed away ended after 5.6 s. Not kept. |
