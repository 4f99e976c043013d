# Requests that excluded a transit relay delayed other clients' ends

- **Found by** two independent model testers.
- **How it showed:** With 1,000 to 3,000 such requests and 40,000 names, a relay used its whole core, and ends took up to 35 s.
- **Cause:** Each watcher retried every excluded start at each tick.
- **Fix:** A watcher remembers only the origin, and scans again when a route of that origin moves to a chain without the hop. Scans yield to ends.
- **Test:** `TestStartWithAnExcludedHopWaitsForARerouteWithoutWakeUps`.
