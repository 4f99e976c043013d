# An end waited behind the starts of another granted prefix

- **Found by** two independent model testers.
- **How it showed:** With a grant of two prefixes and 1 Mbit/s, an end took 13 to 21 s.
- **Cause:** Each output was filled from the first prefix.
- **Fix:** The ends of all prefixes come first, and their starts take turns. Lease reports no longer wait for the whole table. The end then took under 0.5 s.
- **Test:** `TestStartsOfOneGrantedPrefixDelayNeitherEndsNorStartsOfAnother`.
