# A relay of 0556bc2 missed the end of a drain

- **Found by** the simulation (seed 26220758).
- **How it showed:** That relay kept a route of 16 hops for good, so the relays behind it lacked the name.
- **Cause:** Beyond the depth of 20 it had no parent, and it takes the drain flag only from its parent.
- **Fix:** A relay whose fastest path is too long reports the depth of its path of fewest hops to a peer of that release.
- **Test:** `TestReleaseBeyondTheDeepestTreeLearnsThatADrainHasEnded`. The schedule failed with 102 of 200 seeds, and now with none.
- **Cost:** None measured.
