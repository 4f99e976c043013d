# Two outages kept routes on a backup link

- **Found by** an independent model tester of the fixes.
- **How it showed:** At the hop limit, routes still used a backup link 167 s after the second repair.
- **Cause:** The request that the second outage caused counted as a failed return to the fastest path, which never expired.
- **Fix:** Only a mesh with relays of 0556bc2, which needs that rule, applies it. There the return is tried again: after 15 s, and then with a backoff from 30 s to 10 minutes.
- **Test:** `TestRouteLeavesABackupLinkAfterTwoOutagesAtTheHopLimit`, with and without that release.
- **Cost:** While a relay of 0556bc2 really is at the limit, each trial moves the origin's routes twice. No name restarts (`TestReleaseAtTheHopLimitCausesNoRestarts`).
