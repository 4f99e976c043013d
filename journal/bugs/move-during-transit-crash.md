# A move restarted a name while a transit relay crashed

- **Found by** the simulation: `moves`, seeds 356, 307500 and 1700002546.
- **How it showed:** A relay ended a name whose publishers had only moved, in about 1 of 4,000 schedules.
- **Cause:** The session that the publisher was leaving had the higher ID, and the other one no route when it closed. Mostly its origin had just raised that ID above a returning standby. The remaining session was taken for a lost one.
- **Fix:** An origin raises no ID whose run has a higher one with a lease. A lower ID also continues without a route if it has been heard since the ended one arrived.
- **Test:** `TestMoveDuringATransitCrashIsNoRestart`.
- **Cost:** If the old origin crashes during the 3 s of a move, and the name then ends, it ends with that origin's lease.
