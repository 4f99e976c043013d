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
- **A foreign publisher's end** looked like a lost route, so each relay cut its backlog 0.5 s after the lease. Reading on after any lost route broke `TestEndOfBroadcastDefersTeardown`.
  The relay that has had the Ended now takes it for a departure, and its end notice makes the others wait. With a link of 1 Mbit/s in the mesh or to the viewer, all 1,400 lines arrived instead of 403 to 432.
  `TestLastFramesOfAForeignPublisherOutlastItsLease` and `TestForeignEndIsAnErrorOnlyIfItCutsABacklog` show it. The notice is too late for a relay that is over 0.5 s away, so `TestLastFramesOfAForeignPublisherReachADistantViewer` is expected to fail.
- **A distant external relay** is now made known to `publish` by the parity of each peer's subscribe ID (`TestPublisherLearnsOfADistantExternalRelay`, `TestBurstOfLinesCrossesADistantExternalRelay`).
  That fails across an earlier release, and for a track that had another subscriber first. The viewer then gets an error. `TestPublisherLearnsOfAnExternalRelayThatSubscribesLater` is expected to fail.
- **Unavoidable:** `moq-relay` discards its backlog when its own subscription ends (`ServeEnd::GiveBack` in `lite/subscriber.rs`). With the slow link directly behind it, 598 lines arrived, and now an error.
