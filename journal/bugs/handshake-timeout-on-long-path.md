# A handshake with a large certificate chain timed out on a long path

- **Found by:** An independent model tester of the peer transport, by reading.
- **How it showed:** In virtual time, a dial failed over a round trip of 2 s with a few lost packets.
- **Cause:** The dialer waited 2 s for the rest of the listener's flight, which takes one more round trip above the amplification limit.
- **Fix:** It waits 2 s plus two round trips.
- **Tests:** `TestHandshakeAboveAmplificationLimitCompletesOnLongPath` in `internal/transport/quic`.
- **Cost:** A dial to a listener that restarts within its first flight is repeated two round trips later.
