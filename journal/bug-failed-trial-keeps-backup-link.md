# Two outages kept routes on a backup link

- **Found by** an independent model tester of the fixes.
- **How it showed:** At the hop limit, routes still used a backup link 167 s after the second repair.
- **Cause:** The request that the second outage caused counted as a failed return to the fastest path, which never expires.
- **Fix:** Only a mesh with relays of 0556bc2, which needs that rule, applies it. The case then passed its one run. Such a mesh still has the bug.
- **Test:** None yet.
- **Cost:** None measured.
