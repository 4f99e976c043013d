# A standby that moved took over, or collided with itself

- **Found by** a model tester, on real processes. The simulation had shown the collision (`moves`, seed 407670).
- **How it showed:** With 4 ms between two publishers, a drain restarted 9 to 76 of 12,000 names. Two moves within 52 ms restarted 6 to 9 of 300.
- **Cause:** Each name drew its ID at random from a small part of the gap to the winner. After 8 failed draws it took the highest ID. Two origins that continued the same publication could draw the same one.
- **Fix:** A batch takes consecutive IDs from one random offset, in an interval of at least 2^16. A standby without that room goes [far below its old ID](../publication-ids.md).
- **Test:** `TestStandbyKeepsItsRankThroughManyMoves`, `TestMovesAndRestartsReuseNoIDAndKeepAllRanks`.
- **Cost:** None measured.
