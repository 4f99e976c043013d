# A name restarted every 16 s at the hop limit

- **Found by** an independent model tester of mixed meshes.
- **How it showed:** In a line of 18 relays with a slow shortcut, the last relay ended a live name for 2.3 s every 16 s.
- **Cause:** A relay of 0556bc2 stops requesting the fewest hops once its route is short. Current relays then returned to the fastest path, which is too long.
- **Fix:** That return is a trial, with the shorter route in reserve. After a failed trial the relay renews the request itself. A relay also makes the request for a child of that release at the limit.
- **Test:** `TestReleaseAtTheHopLimitCausesNoRestarts`.
- **Cost:** After a failed trial, the origin's routes keep the fewest hops until the fastest path of that relay changes.
