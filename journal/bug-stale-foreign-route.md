# Open: an external relay's stale route to a foreign publisher counts as live

- **Found by** the models that wrote the external link, as a documented limit.
- **How it showed:** With the default timeouts of `moq-relay`, a publisher that has vanished stays announced for 10 to 30 s.
- **Cause:** No relaymesh relay is on such a route, and moq-lite-04 has no request that a publisher must answer. A vanished publisher and an idle one look the same.
- **Why no fix holds for every publisher:** In `lite/publisher.rs` of `moq-net` 0.3.18, `moq-relay` answers an announce request from its own table and a PROBE from its own connection.
  It forwards only subscriptions, and sends SUBSCRIBE_OK before the publisher has. All that it passes back from a publisher is thus a group or the end of a track, and a publisher owes neither.
- **Attempt:** A subscription to an unknown track as a probe. `TestSubscriptionToAVanishedPublisherLooksLikeOneToAnIdleTrack` gets the same bytes for 5 s from a live publisher that accepts any track as from a vanished one.
  A probe could work for publishers that refuse unknown tracks. That was not built, because it would start the producers of all others for tracks without a viewer. The documented short timeouts avoid the bug.
- **Test:** `TestVanishedForeignPublisherEndsWithDefaultTimeouts` in `interop/moqrelay`, which is expected to fail.
