# A reroute behind an external relay could count as a restart

- **Found by** the race detector stage of CI, as an intermittent failure.
- **How it showed:** A foreign name that returned on another route restarted once.
- **Cause:** By reading: the answer to a route query overtook the Ended of the old route, so the Ended and the Active seemed to have one chain.
- **Fix:** An Ended that follows such an answer within the query timeout applies to the former chain, unless the query's own stream gets an Ended too. That shows that the new route has ended.
- **Failed attempt:** With the timeout alone, a real restart within 1.25 s after an unannounced reroute was taken for that reroute.
  The query's stream then ended with its verifier, so it missed its Ended if the link's came first, and the test failed intermittently.
- **Tests:** `TestForeignNameThatReturnsOnAnotherRouteCausesNoRestart`, which fails only intermittently without the fix, `TestForeignRestartJustAfterAnUnannouncedRerouteCausesOneRestart`
  and `TestEndOnAQueryShowsARestartInAnyOrderOfTheStreams`.
- **Cost:** Such a query keeps its stream for 2.5 s. At most 256 per link do, and the timeout alone decides for further names that are rerouted together.
