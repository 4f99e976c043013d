# A name with two simultaneous publishers restarted once too often

- **Found by** `lab run production-uneven --family tiered --seed 7102` at fc61bb6.
- **How it showed:** 198 `excess_restart`. The ten listed were of one name, 0.24 s after two publishers had started it together. One run of 8d09abb had none.
- **Likely cause:** Two origins that start a name in the same millisecond mint the same ID about once in 1,024 times. Each replaced it on the claim of the other, so relays announced the nearer replacement and then the newer one. A forced collision had that extra restart. The run kept no IDs that could confirm it, and with 24 relays and 32,042 restarts of such names it did not show.
- **Fix:** Only the origin with the higher relay ID replaces its ID at once. The other waits for that replacement and takes an ID below it, as a standby. It stops waiting 100 ms after the twin has ended, or after the path's delay plus 500 ms.
  An origin whose live set does not arrive is not waited for, so both still replace at once across the first release.
- **Result:** Of 600 forced collisions in random meshes of 2 to 8 relays with paths of up to 1 s, none had a second restart. Before, 531 had. An independent model tester confirmed it with relay processes, and found that the extra restart remains if the origin with the lower relay ID runs de8415a.
- **What did not work:** With only the timeout, a name was absent for 3.03 s if the higher origin's publisher left at once.
- **Test:** `TestSimultaneousPublishersWithEqualIDsRestartOnce`, `TestEqualIDIsReplacedIfTheOtherPublisherLeavesAtOnce`.
- **Cost:** The longest absence of the name in those runs was 1.5 s instead of 1.05 s. If one publisher left meanwhile, it was 2.1 s as before.
