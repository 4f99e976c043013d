# A relay of v1 got no link under a name that external-peer lists

- **Found by** a model tester of mixed versions, as a lead.
- **How it showed:** A relay with `protocol = "v1"` that replaced `moq-relay` under its certificate name had no routes.
- **Cause:** The listener took each v1 session of a listed name for an external relay, and refused its subscription to the control track.
- **Fix:** The type of the dialer's first stream decides. Every release begins with that subscription, and an external relay has nothing to subscribe to before its announce request.
- **Test:** `TestRelayOfV1ReplacesAnExternalRelayUnderItsName`.
