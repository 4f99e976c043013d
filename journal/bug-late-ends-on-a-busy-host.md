# Ends are late on a saturated host (partly fixed)

- **Found by** independent model testers of overload and of the clients' records.
- **How it showed:** 120 relays on two cores, with a storm of long names and a partition, had 78,000 to 118,000 stale names, and ends took up to 11.2 s.
- **Cause:** Claims kept the cores busy while ends waited for quic-go, whose pacer sends ten packets per wake-up. In a profile, a third of the core's time during the expiry went into freeing the tombstones of the storm.
- **Fix:** A late relay defers both from 1 s before an origin's leases expire, and while ends are queued. Four runs then had 1 to 16,410 stale names, and ends took up to 5.5 s.
- **Failed attempts:** Deferring only the claims left 28,000 to 141,000 stale names in four runs.
- **Test:** `TestLateRelayDefersBulkWorkForQueuedEndsButNotIndefinitely`, `TestLateRelayFreesNoTombstoneJustBeforeLeasesExpire`.
- **Cost:** Those runs had 1.2 to 1.6 million late starts, against 1.2 million in one run just before.
- **Still open:** A lease leaves 450 ms for delivery, which a starved relay misses (`TestStarvedRelayEndsManyNamesInTime`). Silent departures in a storm left 22 and 48 stale names, by up to 1.5 s, and an upgrade 0 and 1. A relay with 2% of a core and 400 publishers ended names after up to 16 s, against 28 to 46 s before, with megabytes unread in its client socket. One run of it, beside a full test run on the same cores, also had 142 false ends. A paused relay beside 160 busy loops still needs up to 2.9 s for its overdue ends, and restarted its 4,000 live names in two of three runs.
