# A failure behind moq-relay ended subscriptions for good

- **Found by** an independent model tester of the connectors, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** Viewers got 0 of 400 frames after a transit relay was killed, and `subscribe` exited with code 4294967295 in its message, as it did for a missing track.
- **Cause:** `web-transport-moq` 1.3.5 maps stream codes into WebTransport's range on raw QUIC too, and takes any other code for an internal error. The relay saturated those codes and sent plain ones.
- **Fix:** The range is decoded from any session. A peer that uses it is answered in it, and an empty stream elicits such a code when the link starts. For a track without groups, a query tells a lost route from a refusal.
- **Test:** `TestSubscriptionsOutlastAFailureBehindAnExternalRelay` and `TestRefusalsCrossAnExternalRelayThatUsesWebTransportCodes`.
- **Cost:** None measured.
