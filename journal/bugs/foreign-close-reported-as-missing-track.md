# `Subscribe` returned `ErrTrackNotFound` after a foreign publisher closed its session

- **Found by** an independent model tester, with `@moq/net` at the unmodified `moq-relay` 0.17.10.
- **How it showed:** In a few runs, 1 to 8 of 30 viewers in the mesh got that error 1.5 s after the close, and missed the next publisher.
- **Cause:** At the close, `moq-relay` resets most subscriptions with code 0, but some with its code for a missing track: 3 of 150 in a relay's trace. The relay passed that on as the publisher's refusal.
- **Fix:** The relay first queries the route, as it does for code 0 before a track's first group (`classifyExternalRefusal`). Without that publication, the reset is a route failure. All 3 were then classified so.
- **Test:** `TestExternalNotFoundFailsATrackOnlyIfItsPublisherRemains`.
- **Cost:** The refusal of a missing track takes one more query and round trip of the external link.
- **Not examined:** A viewer that is connected to `moq-relay` itself, and sends no such query.
