# A track that resumed through moq-relay lost groups without an error

- **Found by** an independent model tester of the clients, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** A route failed over to a `moq-relay` that had just got another viewer. 40 of 451 frames were lost, and `Subscribe` returned nil.
- **Cause:** `moq-relay` asks upstream for no start group while any subscriber has none (`min_floored` in `model/subscription.rs` of `moq-net` 0.3.18). The relay took the gap for unused sequence numbers.
- **Fix:** It requests a gap under a track name that no other subscriber shares, which the next relaymesh relay serves from the real track.
  A gap that stays for 5 s, or until the track completes, is a loss if most groups are numbered consecutively.
- **Tests:** `TestGroupsThatAnExternalRelayDoesNotFetchAreRequestedUnderAnotherName`, `TestGapAfterAResumptionAtAnExternalRelayIsALossOnlyInConsecutiveSequences`, and `TestFailoverToAnExternalRelayWithAnotherViewerLosesNoGroup` in `interop/moqrelay`.
- **Cost:** Those groups come 0.5 s later than on a peer link. A foreign publisher and an earlier release have no such track, so their viewers get the error instead.
