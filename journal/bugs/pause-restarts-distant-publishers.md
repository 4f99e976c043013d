# A pause of 2.3 s restarted the names of distant publishers

- **Found by** an independent model tester of the fixes.
- **How it showed:** With 40 or 200 publishers 200 ms away, a pause of their origin for 2.4 s restarted names in 3 of 3 runs.
- **Cause:** The pause and the round trip made a gap of over 3 s in the input. The hold that follows such a gap took two more round trips, although nothing was lost. One pause also counted as a lack of CPU time, which halved the rate of pings.
- **Fix:** An answer counts during a hold if the client's packets show that nothing is undelivered. Only a repeated pause spreads the pings.
- **Test:** `TestPauseWithoutLossEndsNoName`, `TestOnlyARepeatedPauseSpreadsTheProbes`.
