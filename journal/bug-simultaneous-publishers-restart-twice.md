# A name with two simultaneous publishers restarted once too often (open)

- **Found by** `lab run production-uneven --family tiered --seed 7102` at fc61bb6.
- **How it showed:** 198 `excess_restart`. The ten listed were of one name, 0.24 s after two publishers had started it together. One run of 8d09abb had none.
- **Likely cause:** Two origins that start a name in the same millisecond mint the same ID about once in 1,024 times. Each replaces it on the claim of the other, so relays announce the nearer replacement and then the newer one. A forced collision has that extra restart. The run kept no IDs that could confirm it, and with 24 relays and 32,042 restarts of such names it did not show.
- **Fix:** None was tried.
- **Test:** `TestSimultaneousPublishersWithEqualIDsRestartOnce`, expected to fail.
