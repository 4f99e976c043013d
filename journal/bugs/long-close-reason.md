# A long reason suppressed the close of a QUIC session

- **Found by** an independent model tester of access and limits, by reading.
- **How it showed:** The client got no close, and waited for its timeout.
- **Cause:** quic-go sends no CONNECTION_CLOSE that exceeds a packet.
- **Fix:** Raw QUIC cuts a reason at 1,024 bytes, as the other transports do.
- **Test:** `TestCloseWithALongReasonReachesTheClient`.
- **Cost:** None.
