# A reroute behind an external relay could count as a restart

- **Found by** the race detector stage of CI, as an intermittent failure.
- **How it showed:** A foreign name that returned on another route restarted once.
- **Cause:** By reading: the answer to a route query overtook the Ended of the old route, so the Ended and the Active seemed to have one chain.
- **Fix:** An Ended that follows such an answer within the query timeout applies to the former chain.
- **Test:** `TestForeignNameThatReturnsOnAnotherRouteCausesNoRestart`, which fails only intermittently without the fix.
- **Cost:** A real restart within 1.25 s after an unannounced reroute is taken for that reroute.
