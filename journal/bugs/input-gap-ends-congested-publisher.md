# A short gap in a congested publisher's input ended its names

- **Found by** an independent model tester of the clients, before any release had it.
- **How it showed:** A WebSocket publisher whose uplink fell from 2 Mbit/s to 300 kbit/s ended and restarted up to three times in 25 s.
- **Cause:** After 600 ms without input, only a new round trip counted as evidence. A slow TCP link has such gaps often, and its round trip exceeded the lease.
- **Fix:** That rule applies after 600 ms in which the relay did not poll, or after the publisher timeout of 1.25 s without input.
- **Test:** `TestInputCountsAfterAGapOfACongestedLink`.
- **Cost:** Not measured. Six of six runs had no restart.
