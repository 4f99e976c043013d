# A dead HTTP/2 connection kept blocks and events away for 16 minutes

- **Found by** two model testers, of the fleet and of public reports.
- **How it showed:** The source's host failed silently, and DNS named another. A blocked name stayed announced for 948 s. A webhook got no event for 945 s.
- **Cause:** A request's timeout only resets its HTTP/2 stream. The connection stayed in the pool until TCP gave up.
- **Fix:** All clients of the product take their transport from `internal/httpclient`, which turns on the library's pings. Sources and JWKS URLs also replace their connections each minute, since pings alone would keep a relay at a working server that DNS no longer names.
- **Tried first:** a connection for each poll. It follows DNS at once, but costs the server of 600 relays 120 TLS handshakes a second instead of 10, and a record's TTL delays the change anyway.
- **Test:** `TestDeadHTTP2ConnectionIsReplaced`, `TestPollsReplaceAnOldConnection`.
- **Cost:** A ping after 5 s without input, and one handshake per relay and minute.
