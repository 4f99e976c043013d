# `Subscribe` waited forever after a reload had narrowed its grant

- **Found by** an independent model tester of the fixes.
- **How it showed:** `subscribe` logged a restored connection, and then had neither frames nor an error.
- **Cause:** The client now reconnects after a revocation, but checked the grant only once.
- **Fix:** It checks again after each revoked session.
- **Test:** `TestSubscribeFailsAfterAReloadHasNarrowedItsGrant`.
- **Cost:** One goroutine per `Subscribe` call.
