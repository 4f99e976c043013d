# A long drain grew the group of `publish` beyond the cache

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** With `drain-timeout = "60s"`, 2 MB/s and a fallback that accepted it after 25 s, 174 of 1,852 lines were lost, and a new viewer got nothing. de8415a lost none.
- **Cause:** [`publish` starts no group during a move](publish-skips-lines-in-a-drain.md), and that had no bound.
- **Fix:** A move stops prolonging a group at 10 s or 8 MiB. The same case then lost no line.
- **Failed attempt:** Prolonging only once the next session exists made `publish` fail across the restart of its only relay, because a group ended as the session closed.
- **Test:** `TestLongMoveProlongsAGroupOnlyWithinBounds`.
- **Cost:** In a drain beyond those bounds a group can end just as the session closes. `publish` then exits with 1.
