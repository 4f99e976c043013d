# One viewer's future start group stopped all others behind `moq-relay`

- **Found by** an independent model tester of the clients.
- **How it showed:** After a request for group 1,000, later viewers got no frame.
- **Cause:** The start group went on the shared upstream subscription, and `moq-relay` waits for it.
- **Fix:** If an external relay sends no group within 0.5 s, the relay subscribes to its newest group. It requests the start again if that turns out to be in the past.
- **Test:** `TestStartGroupForWhichAnExternalRelayWaitsStopsNoOtherSubscriber`.
- **Cost:** The other viewers can wait for those 0.5 s.
