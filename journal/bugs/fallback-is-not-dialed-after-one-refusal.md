# After a key rotation, a relay's crash ended a broadcast although its fallback worked

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** A publisher used a new key of a JWKS, and its relay crashed before the fallback's next poll. The name ended, and was still missing 20 s later.
- **Cause:** The fallback answered 401 and only then fetched the key. The client never dialed an address again after a refusal.
- **Fix:** It repeats that address for as long as it waits for its previous relay.
- **Test:** `TestFallbackThatHasRefusedTheCredentialsOnceIsDialedAgain`.
- **Cost:** Up to a minute of refused handshakes, about one a second, at a fallback that never accepts the credentials.
