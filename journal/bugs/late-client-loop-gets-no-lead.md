# A late client loop delivered ends late

- **Found by** a model reviewer, by reading.
- **How it showed:** With iterations of 900 ms on the client loops, a lost origin's name ended after 5.2 s.
- **Cause:** Early expiry followed the lateness of the peers' loop alone.
- **Fix:** Each tick measures the wait of a handler on every other loop, and the peak of that counts too.
- **Test:** `TestLateClientLoopDeliversTheEndOfALostOriginInTime`.
- **Cost:** Four wake-ups a second per client loop, while the relay has clients.
