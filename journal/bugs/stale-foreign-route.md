# A vanished publisher of moq-relay stayed announced until that relay's timeout

- **Found by** the models that wrote the external link, as a documented limit.
- **How it showed:** With the default timeouts of `moq-relay`, a publisher that had vanished stayed announced for 10 to 30 s.
- **Cause:** No relaymesh relay is on such a route, and `moq-relay` answers a query from its own table.
- **Rejected:** A subscription to an unknown track as a probe. It reaches the application, which may accept it and never answer.
- **Fix:** `moq-relay` 0.17 takes an announcement for a prefix (`request_broadcast` in `model/origin.rs` of `moq-net` 0.3.18), so it forwards a subscription to `NAME/.relaymesh`.
  The publisher's library refuses an unknown broadcast without the application. If the link's idle timeout exceeds 1.5 s, a foreign lease now counts from the last such refusal.
- **Tests:** `TestVanishedForeignPublisherEndsWithDefaultTimeouts` in `interop/moqrelay`, where the end takes 4.3 s, and `TestOnlyTheNamesOfAVanishedForeignPublisherEnd`. Paused publishers of both releases and of `@moq/net` ended after 4.2 s.
- **Cost,** only without the short timeouts: one or two subscriptions a second per publisher, for which `moq-relay` logs up to 10 lines a second, and 0.25 s before a publisher's first start.
  A publisher that leaves such a subscription open, or grants no stream for it, is not announced.
- **Still open** where the external relay refuses the probe itself: in version 0.14 (`run_subscribe` in `lite/publisher.rs` of `moq-net` 0.2.22), and for a name of 32 segments.
  No other request reaches the library then. A relay also sees only its neighbor's timeout, so it sends no probe if only a further external relay has the default.
  An independent model tester also saw an adjacent relay of `de8415a`, which sends no probes, keep the name for the whole mesh.
  `TestVanishedPublisherEndsAtAnExternalRelayThatRefusesProbes` is expected to fail.
