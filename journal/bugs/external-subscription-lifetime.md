# moq-relay does not tell a departed viewer from a failed route

- **Found by** an independent model tester of the connectors (the late producer), and by the model that fixed its finds, with that tester's random faults (the lost frames).
- **How it showed:** Behind a transit `moq-relay`, a producer stopped 16 s after its last viewer had left. With the publisher at `moq-relay`,
  a cut of that relay's link lost 10 or 11 frames, about 0.5 s.
- **Cause:** `moq-relay` ends its upstream subscription by the same code whenever its last subscriber is gone (`ServeEnd::Idle` in `lite/subscriber.rs` of `moq-net` 0.3.18).
  A relaymesh origin keeps the track for 15 s, so a failover loses nothing. A publisher at `moq-relay` stopped, and no relay had the frames that it wrote meanwhile.
- **Fixed for the Go package:** It keeps a track for 5 s after such a reset, and the new route resumes it.
  `TestFailoverBesideAnExternalRelayLosesNoGroupOfTheGoPackage` loses 10 groups without that.
- **Other publishers:** Their frames exist nowhere else. The mesh cannot subscribe on the other route earlier, because it learns of the cut from the same idle timeout
  that makes `moq-relay` unsubscribe. Only receiving every track on two routes at all times would prevent it, which was not tried.
  The viewer now [gets an error](external-skips-backfill.md) for the gap. `TestFailoverBesideAForeignOriginLosesNoGroup` requires that, and is expected to fail for the loss.
- **Failed attempt for the late producer:** The origin took the reset for a departure. The producer then stopped in time, but `TestFailoverBehindAnExternalRelayLosesNoGroup` lost 49 groups, which is worse.
- **Undone fix for the late producer:** `moq-relay` forwards the highest maximum latency of its subscribers (`poll_combined` in `model/subscription.rs`). A relay lowered its own to a marker before it unsubscribed,
  and the origin then released the track early. That exposed [a worse bug](external-cache-serves-stopped-production.md).
- **Test:** `TestProducerStopsAfterItsLastViewerBehindAnExternalRelay` in `interop/moqrelay`, expected to fail.
