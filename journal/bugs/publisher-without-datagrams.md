# A publisher without datagrams restarted every 15 s

- **Found by** an independent model tester of access.
- **How it showed:** A raw QUIC publisher that accepts no unidirectional stream ended four times in 75 s.
- **Cause:** Each ping used one of its 100 stream credits.
- **Fix:** Without that credit, a ping is one byte on a bidirectional stream of a private type.
- **Test:** `TestPingNeedsNeitherDatagramsNorUnidirectionalStreams`.
- **Still open:** By calculation, a client that accepts no stream of either kind runs out of 100 credits after 9 days. It cannot serve a subscription either.
