# A takeover of many names had a gap

- **Found by** an independent model tester of the core.
- **How it showed:** 3,000 names were absent for up to 1 s after a drain or a restart.
- **Cause:** All ends were written first, and counted as ends by lease, whose starts need later evidence.
- **Fix:** The end and the start of a takeover are written together, after real ends and before other starts.
- **Test:** `TestEachEndOfALargeTakeoverIsFollowedByItsStart`.
- **Undone:** That fix let a name start after both of its publishers had left. [Each takeover now has a gap](../takeover-gap.md), and that test is gone.
