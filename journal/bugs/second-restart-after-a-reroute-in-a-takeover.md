# A takeover restarted a name twice if a reroute was late

- **Found by** the lab's checker, in cold tables of 600 relays with standbys: 1 to 26 `excess_restart` per run, mostly at gateways.
  A build that logged each start at the standby's timeout showed a newer publication without a route, whose evidence was 0.45 s old.
- **How it showed:** A name ended for a takeover, started 2.75 s later, and restarted again about a second after that.
- **Cause:** The route of the newer publication was lost in the gap, and its next one was late. At the timeout the older publication started, so the newer one took over again.
  Without the gap it would have been announced already, and an announced publication outlasts its route.
- **Fix:** At that timeout, a publication that is taking over starts without a route if it has passed its gate. That evidence shows that a path exists.
- **Test:** `TestLateRerouteInTheGapOfATakeoverCausesNoSecondRestart`
- **Cost:** Subscribers get no frames until that route arrives, as in any late reroute. The older publisher's would have reached them.
