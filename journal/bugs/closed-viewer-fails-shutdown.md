# A viewer that was closed during a takeover failed `Shutdown` after the failback

- **Found by** a model tester of [the notices](../takeover-notices.md), with real processes. They had introduced it.
- **How it showed:** One of two viewers left during a takeover of 1.5 s. The other got every frame after the failback, yet `Shutdown` returned `ErrFramesMissing`, also 20 s later.
- **Cause:** Only the return of the same viewer revoked a notice.
- **Fix:** A viewer whose call is cancelled withdraws its notice, and so does `Client.Close` before it closes the session. The return of any viewer revokes a withdrawn notice.
  A plain revocation would be wrong: without a failback, `Shutdown` would succeed as soon as the displaced viewers had left.
  A first version withdrew at each `Close` of a viewer, also of a call that had ended with an error. The media simulation found false confirmations in about 35 of 5,600 schedules, so a call that ends by itself withdraws nothing.
- **Tests:** `TestViewerThatIsCancelledDuringATakeoverFailsTheWriterOnlyWithoutAFailback`, `TestCancelledViewerWithdrawsNoNoticeOfAnotherInItsClient`, `TestNewSubscriptionRevokesAWithdrawnNotice`, `TestViewerThatLeavesDuringATakeoverDoesNotFailTheWriterAfterAFailback`. `TestWithdrawalAloneDoesNotHideATakeover` guards against the plain revocation.
  The tester's case passes in 3 of 3 runs, one of them through three relays of 0.4.
- **Cost:** One more query. After a takeover, `Close` and `Shutdown` wait up to 200 ms for its reply.
- **Still open:** The error remains if the viewer crashes, if the withdrawal is lost, or if the viewer leaves after the last return. To the writer, the first two look like a viewer that is cut off.
