# `Subscribe` waited forever after a reload had narrowed its grant

- **Found by** an independent model tester of the fixes.
- **How it showed:** `subscribe` logged a restored connection, and then had neither frames nor an error.
- **Cause:** The client now reconnects after a revocation, but checked the grant only once.
- **Fix:** It checks each session on which it waits for the name. A first fix checked only after a revoked session, and missed a relay that restarted with a narrower grant.
  A second one restarted the delay of the check at every wake-up, which a model reviewer found.
- **Test:** `TestSubscribeFailsAfterItsGrantHasBeenNarrowed`, `TestFrequentWakeUpsDoNotPostponeTheGrantCheck`.
- **Cost:** At most one request per `Subscribe` call and session, if that session does not announce the name after 0.5 s.
