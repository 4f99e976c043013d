# No relay paused for the ends of a partition

- **Found by** the overload case of long names with 170 relays on 2 cores.
- **How it showed:** 4 to 89,531 stale names in four runs, up to 1.1 s late.
- **Cause:** Overload extends a link's timeouts beyond the lease. Over 80% of the lost names therefore expired while their origin had a path, and only those without one counted towards the pause of 1 s.
- **Fix:** On a saturated host the names of an origin with late stamps count too. [The journal](../ends-on-a-saturated-host.md) has the runs.
- **Test:** `TestPauseBeforeAPartitionExpiresNeedsASaturatedHost`.
- **Cost:** Starts wait longer on a saturated host with a starved origin. No relay paused in the storm of `uneven-storm`.
