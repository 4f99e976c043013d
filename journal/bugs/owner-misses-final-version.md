# A relay that returned 10 s after a second process lost its names for good

- **Found by** a model's reading of the code, and reproduced with a range of outages.
- **How it showed:** A second process ended the live set of a relay that was cut off. If that relay returned 8.5 or 9.25 s later, its name never started again. After other outages it started late.
- **Cause:** Peers forgot the final set 10 s after its last stamp, but its publications 10 s after their end. In between they refused the claims, and nothing told the owner.
- **Fix:** A final set outlasts its publications, and is sent again to a peer that binds an earlier version. The owner mints its new IDs before any further output.
- **What did not work:** With new IDs at the next tick, the old ID started first, which was an extra restart.
- **Test:** `TestNamesReturnAfterAnyOutageOfAProcessWhoseLiveSetWasEnded`.
- **Cost:** After a restart, v2 names each publication of that origin for about 5 s longer. After 15 to 19 s, a name returns with its old ID, as after any partition.
