# The window towards the first release followed the wrong relay's load

- **Found by** a review of an earlier fix.
- **How it showed:** only in the code. An overloaded relay throttled an idle peer of 0556bc2, and an idle relay sent an overloaded one a whole window.
- **Cause:** that release reports no overload, so the relay used its own. That holds only if both share a host.
- **Fix:** the peer counts as overloaded if its heartbeats are late on its own clock, or if it sends them for 500 ms plus three round trips without confirming its input.
- **Test:** `TestWindowTowardsTheFirstReleaseFollowsOnlyThatPeersLoad`.
- **Cost:** none measured. On long lossy links, one run each had no false end in a reroute of 40,000 names, that table in 2.25 s, and bursts in at most 1.56 s.
