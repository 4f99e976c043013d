# A dead HTTP/2 connection kept blocks and events away for 16 minutes

- **Found by** two model testers, of the fleet and of public reports.
- **How it showed:** The source's host failed silently, and DNS named another. A blocked name stayed announced for 948 s. A webhook got no event for 945 s.
- **Cause:** A request's timeout only resets its HTTP/2 stream. The connection stayed in the pool until TCP gave up.
- **Fix:** All clients of the product take their transport from `internal/httpclient`, which turns on the library's pings. Sources and JWKS URLs also open a connection for each poll, since pings alone would keep a relay at a working server that DNS no longer names.
- **Test:** `TestDeadHTTP2ConnectionIsReplaced`, `TestEachPollHasItsOwnConnection`.
- **Cost:** One TLS handshake per relay and `source-interval`, which is 120 a second at the server of 600 relays. A webhook notices a dead connection within 10 s.
