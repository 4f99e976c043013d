# `Subscribe` returns nil without the groups that `moq-relay` could not send

- **Found by** an independent model tester of the clients.
- **How it showed:** Six tracks of 240 kbit/s shared a link of 1 Mbit/s from `moq-relay` 0.17.10 to a relay. `Subscribe` to a further track returned nil after 31 to 43 s, with 0 of 60 or 10 of 160 frames.
- **Cause:** `moq-relay` sends by strict priority, the older subscription first. It opened the streams of the starved track, but sent no byte of them. The relay cancelled each after its header timeout of 30 s, without knowing its track.
  `moq-relay` sends FIN once every group stream has ended in any way (`SubscribeServe::Drain` in moq-net 0.3.18), and the relay took that for a whole track. The cache of `moq-relay` was not involved: the trace showed only timeouts.
- **Fix:** A session records when it accepted the last stream that timed out, or was reset as expired or evicted, before its header. If that was during a subscription to another implementation's relay,
  its completion is a loss, unless its groups began within 2 s, have no gap, and continued for 2 s after that stream.
- **Tests:** `TestHeaderTimeoutOfAnExternalRelaysGroupIsALoss` and `TestGroupThatIsDiscardedBeforeItsHeaderIsALoss`. On real processes, both cases now give `ErrFramesMissing`, also one relay further on.
  Without congestion, short, empty and idle (45 s) tracks give nil. So does a continuous track beside the congestion.
- **Cost, open:** A track that was idle while the link discarded such a stream gets `ErrFramesMissing` at its completion, although it may lack nothing. A track with one frame and 45 s of silence did, beside the six tracks; before, it got nil.
  The relay receives the same bytes as for a lost last group. `TestDiscardedGroupOfAnotherTrackIsNoLossForAnIdleTrack` is an expected failure.
- **Rejected after reading the source, not built:**
  - No header timeout. The starved streams, about 30 a second here, would take all 1,024 slots for pending headers, which verification and requests need too.
  - A second subscription after FIN. The last group of a completed track expires after 30 s without a read, and the answer is then that of an empty track.
  - Excluding the subscriptions that rank above one that is being served. The order is strict only for the first 255 streams, so losses would stay silent on a large link.
