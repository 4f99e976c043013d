# A full relay hid the other addresses of its host name

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** With the first relay at `max-client-sessions`, `watch` got no name over QUIC and exited over WebTransport.
- **Cause:** Only the QUIC handshakes were raced, the refusal follows them, and each attempt began at the same address.
- **Fix:** The race includes the WebTransport request. After a refusal over raw QUIC, it includes the wait for acceptance. Only changing the order of the addresses let a near full relay win against a distant one.
- **Test:** `TestClientPassesTheFullRelayOfAHostName`.
- **Cost:** Over raw QUIC the second relay is reached after the retry delay of up to 1 s, and two further round trips.
