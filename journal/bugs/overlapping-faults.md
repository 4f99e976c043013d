# A short cut within 3 s of another fault caused a false end

- **Found by** the simulation.
- **How it showed:** A cut of 1.8 s ended a live name, 1.8 s after another link had failed. The family `second-cut` had 30 false ends in 20,000 schedules of current relays.
- **Cause:** Behind the first failure, stamps arrive over a link outside the tree and then travel towards the parents. Each such link carried one stamp a second, and a stamp of more hops was forwarded only if it was 1 s newer. These waits added up, so the lease was 2.7 s old when the cut began.
- **Fix:** A peer whose evidence is over 1.5 s old gets any stamp that is over one tick newer: a parent or child at once, and others with the heartbeat. A relay that is short of CPU time does not do that.
- **What did not work:** Hurrying only the first stamp after a gap left 17 to 23 of the 30 false ends. A limit of 1.75 s left 3 in 8,000 schedules, where 1.5 s left none.
- **Test:** `TestShortCutAfterAnotherFaultCausesNoFalseEnd`, `TestSecondCuts`. It also fixes `TestStartAfterTwoSilentFailuresIsTimely`, whose start waited for such a stamp.
- **Cost:** 1.2 to 2.5% more control bytes in three simulated meshes of about 70 relays without faults.
