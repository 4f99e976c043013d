# `Subscribe` waited forever after a reload had narrowed its grant

- **Found by** an independent model tester of the fixes.
- **How it showed:** `subscribe` logged a restored connection, and then had neither frames nor an error.
- **Cause:** The client now reconnects after a revocation, but checked the grant only once.
- **Fix:** It checks each session on which it waits for the name. A first fix checked only after a revoked session, and missed a relay that restarted with a narrower grant.
- **Test:** `TestSubscribeFailsAfterItsGrantHasBeenNarrowed`.
- **Cost:** At most one request per `Subscribe` call and session, once the name has been absent for 0.5 s.
