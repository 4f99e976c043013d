# One healed link caused two restarts

- **Found by** an independent model tester of the core.
- **How it showed:** A name with three publishers restarted twice if the newest one's origin had 40,000 other names.
- **Cause:** A delay of 1 s stood in for the arrival of all claims.
- **Fix:** The takeover also waits while a live set has newer IDs whose claims are still arriving.
- **Test:** `TestTakeoverWaitsForATableThatIsStillArriving`.
