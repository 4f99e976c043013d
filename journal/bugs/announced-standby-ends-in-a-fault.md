# A former standby ended in a fault that its lease should have bridged

- **Found by** the simulation: `ranks`, seeds 4527, 61001435, 61002152 and 61002955.
- **How it showed:** A relay ended a name whose publishers had only moved, in 3 of 9,000 schedules. In another, two standbys swapped their ranks.
- **Cause:** The end of a newer publication that had vanished 10 s earlier counted as a missed takeover, so the next loss of a route ended the name. A lower ID of the same run needed fresh evidence, although it has the lag of a standby.
  During a failover, two publishers could both be raised above a returning standby, in either order.
- **Fix:** A publication that a relay has known for two leases is no missed takeover, and no lower one is raised above it. A lower ID that was heard after its predecessor arrived continues on its lease.
- **Test:** `TestAnnouncedStandbyOutlastsAFault`, `TestRanksThatWereOnceLost`.
- **Cost:** None measured.
