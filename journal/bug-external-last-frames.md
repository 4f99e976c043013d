# A short broadcast across moq-relay delivered no line and no error

- **Found by** an independent model tester of the clients, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** `publish` sent 10,000 lines and exited with 0. Eleven of 12 viewers got no line, and logged nothing.
- **Causes:**
  - `moq-relay` discards a group at its 8,193rd frame (`MAX_GROUP_FRAMES` in `moq-net` 0.3.18), and `publish` put a whole burst into one. Relays did not take its code 50 for a loss.
  - It also discards what it has not forwarded when its subscription is reset, which followed the last write by 0.5 s.
  - The next relay stopped reading 0.5 s after the end.
- **Fix:** `publish` writes at most 8,192 lines to a group if its relay may be `moq-relay`, or says that it has subscribed for one. The reset waits for `moq-relay` to unsubscribe, for up to 10 s after the last write at a relay and 5 s at a Go publisher.
  The next relay reads on while groups arrive, and reports an end as unconfirmed if the last group was cut or the route had failed.
- **Tests:** `TestBurstOfLinesBeforeTheEndArrives` in `interop/moqrelay`, `TestLineGroupsFitAnExternalRelayAndKeepTheirInterval`,
  `TestSubscriptionOfAnExternalRelayOutlastsThePublisher`, `TestLastFramesOfAnExternalRelayFollowTheEnd` and `TestLastGroupThatAnExternalRelayDiscardsIsReported`.
- **Failed attempts:** Another independent model tester found both. With the limit on every route, 100,000 lines took 12 s, and a paused reader skipped 29% of them.
  A reset during a backlog was not reported, because the newest group was complete (`TestResetOfAnExternalRelayDuringItsBacklogIsReported`).
  A completed track's publisher still closed its session after 0.5 s (`TestPublisherAwaitsTheUnsubscriptionOnlyOfAnExternalRelay`).
- **Cost:** On such a route `publish` sends at most 8,192 lines a second, because a group that followed at once could overtake the full one.
  At `moq-relay` it exits 3.7 s after its input has ended, not 0.5 s.
- **Still open:** A foreign publisher's end looks like a lost route, so the frames that `moq-relay` still holds when the lease expires are lost without an error.
  `TestLastFramesOfAForeignPublisherOutlastItsLease` is expected to fail. Reading on while frames arrive after any lost route kept the subscriptions of an ended broadcast for 10 s instead of 0.5 s,
  which `TestEndOfBroadcastDefersTeardown` forbids. The frames of a publisher in the mesh have 10 s, and cannot be resumed through `moq-relay`, which refuses an ended name.
  `publish` does not learn of an external relay beyond its origin's neighbors, so a large burst is lost there, with an error (`TestBurstOfLinesCrossesADistantExternalRelay`). No further fix of the last three was attempted.
