# A client left a working relay for one that had refused it

- **Found by** an independent model tester of the clients.
- **How it showed:** A publisher closed its session 3 s after GOAWAY although its fallback was full, and the name was absent for 10 s.
- **Cause:** Over raw QUIC a refusal follows the handshake, which the client took for an acceptance.
- **Fix:** Before it moves, the client waits for the answer to a PROBE stream, which every release resets on an accepted session.
- **Test:** `TestClientKeepsItsSessionWhileTheNextRelayRefusesAfterTheHandshake`.
- **Cost:** A move takes one more round trip.
