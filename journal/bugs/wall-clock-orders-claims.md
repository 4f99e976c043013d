# A wrong wall clock delayed starts

- **Found by** a model tester, on real processes.
- **How it showed:** With an origin's clock 60 s behind, a start waited 4.3 s behind a reroute of 40,000 names.
- **Cause:** A relay dated a claim by comparing its ID with its own wall clock.
- **Fix:** Each member of a live set has the tick at which it joined here, in three bytes of padding. The claims of moves and standbys, whose IDs are old, are now starts too.
- **Test:** `TestStartPassesATableWhateverTheWallClockOfItsOrigin`.
- **Cost:** A claim that a relay sends looks up its member, unless the origin has had no start for 30 s.
