# Packets without a credential filled the memory and displaced peers

- **Found by** an independent model tester of the peer transport.
- **How it showed:** 4,000 malformed Initial packets a second at the peer port stopped a publisher's frames for 16 s. In simulation, valid ones kept a link from forming, and other packets suppressed stateless resets.
- **Cause:** Failed handshakes kept 64 KiB each and were not counted. No address was validated, and all senders shared one queue and one rate of responses.
- **Fix:** Beyond a burst of 512 and 64 a second, a dial gets a Retry. Each validated host and address has its own limit, and eviction falls on the host with the most handshakes. At most 64 failed handshakes stay, and Initial packets may carry 8 KiB of TLS data. Responses are limited per address.
- **Test:** `TestLinkFormsDuringAHandshakeFlood`, `TestFailedHandshakesAreBounded`, `TestResetIsSentDuringAFloodAndAfterARenewal`.
- **Cost:** During a flood a new link takes one more round trip. Sources share 512 buckets by hash, so a flood from hundreds of real hosts still delays links.
