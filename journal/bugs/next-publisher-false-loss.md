# The next publisher of a name caused a false `ErrFramesMissing` (reduced)

- **Found by** an independent model tester of frame delivery, as a regression of `f00aaad`.
- **How it showed:** Behind an earlier release, a publisher left, and another one with higher group numbers started the name and completed the track.
  Every frame arrived, but `Subscribe` returned `ErrFramesMissing`, also for a viewer at that relay that had only seen the second publisher.
- **Cause:** The first viewer cannot tell this from a move, and requests the groups from its position. The origin counted those before the publisher's first group as lost, and reset the shared subscription.
- **Fix:** The groups before the first production of a publication are no loss. The origin knows that one by the highest publication of which a track has ended in the publisher's session.
- **Result:** Both viewers got nil with either release as the last or as a transit relay.
- **Test:** `TestGroupsBeforeTheFirstProductionAreNoLoss`, and `TestGroupsOfAnExpiredProductionOfThePublicationAreALoss` for the loss that must stay.
- **Behind `moq-relay`,** the viewer's relay sees the same gap as after a real loss. The viewer therefore ignores the loss of groups that it has requested after an announced departure (`TestGroupsBeforeTheFirstProductionAreNoLossBehindAnExternalRelay`).
- **Cost:** If that departure was a drain of the first release and the request fails, the loss is not reported, as before `f00aaad`.
- **Still open** behind an earlier release if a track of the same or a newer publication has ended in that session before the first subscription. That was found by reading, and has no test.
