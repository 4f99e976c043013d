# An end waited behind a Go publisher's frames or starts

- **Found by** an independent model tester of the clients.
- **How it showed:** Over a congested WebTransport uplink, `Unpublish` took 10 to 20 s. A search for the same mistake found that an end also waited for all earlier starts, on any transport.
- **Cause:** The streams of webtransport-go have no priorities. The publisher wrote all pending changes at once, in order.
- **Fix:** A dialed WebTransport session opens its group streams on the QUIC connection, with their priority. The publisher writes starts in parts of 16 KiB, each followed by all pending ends.
- **Test:** `TestEndPassesTheFramesOfACongestedWebTransportPublisher`, `TestEndPassesTheStartsOfAPublisherWithASlowLink`.
- **Cost:** Not measured. The end took 0.17 s.
