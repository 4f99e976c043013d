# No relay asked for another path to a large origin

- **Found by** independent model testers of the core and of the recorded bugs.
- **How it showed:** With 9,000 names at the origin, starts took 3.2 to 4 s beside a stalled, slow or lossy link, although another path worked.
- **Cause:** A relay asked all peers or none, and names times links had to fit into 16,384. Any peer's report of overload also blocked the request.
- **Fix:** Beyond that budget it asks the cheapest peer that is not busy, and one more after each 500 ms without a claim. Beside the stalled and the slow link, starts then took at most 1.33 s.
- **Failed attempt:** At first a relay that was short of CPU time asked nobody. The simulation found a false end after two short stalls (`detour-after-two-short-stalls.jsonl`), so it now asks when evidence has stopped.
- **Tests:** `TestOverdueStartOfALargeOriginIsRequestedFromAnotherPeer`, `TestOverdueStartIsRequestedBesideABusySupplier`.
- **Cost:** Each asked peer sends all of the origin's claims.
