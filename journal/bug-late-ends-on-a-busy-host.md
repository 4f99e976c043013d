# Ends are late on a saturated host (partly fixed)

- **Found by** independent model testers of overload and of the clients' records.
- **How it showed:** 120 relays on two cores, with a storm of long names and a partition, had 78,000 to 118,000 stale names, and ends took up to 11.2 s.
- **Cause:** Claims kept the cores busy while ends waited for quic-go, whose pacer sends ten packets per wake-up. In a profile, a third of the core's time during the expiry went into freeing the tombstones of the storm.
- **Fix:** A late relay defers both from 1 s before an origin's leases expire, and while ends are queued. Four runs then had 1 to 16,410 stale names, and ends took up to 5.5 s.
- **Failed attempts:** Deferring only the claims left 28,000 to 141,000 stale names in four runs.
- **Test:** `TestLateRelayDefersBulkWorkForQueuedEndsButNotIndefinitely`, `TestLateRelayFreesNoTombstoneJustBeforeLeasesExpire`.
- **Cost:** Those runs had 1.2 to 1.6 million late starts, against 1.2 million in one run just before.

## Second attempt

- **Cause:** A lease leaves 450 ms for delivery. An expired lease waited behind thousands of clean ends, in writes of 64 KiB that took 400 to 750 ms. Ticks were up to 1.2 s apart, during bulk work and garbage collections.
- **Fix:** Expired leases pass clean ends, and a late relay writes 8 KiB at a time. It postpones garbage collection.
  It also subtracts its estimated delivery time, at most 750 ms, from the leases of silent publishers and unreachable origins.
- **Result,** with a pause of bulk work that was [removed later](bug-stalls-defer-starts-and-probes.md): Silent departures in a storm left no stale name in two runs, against 53 and 0. The upgrade had 0 and 2,814, against 10 and 9,949; the machine's speed varied widely between these runs.
  In two simultaneous pairs with 60 relays on one core each, long names left 4,039 and 10,995 stale names, against 27,334 and 45,922.
- **Result without that pause:** 0 and 8 stale names for silent departures (181 before, in a run between them), 0 for the upgrade and 320 for long names.
  While the machine was slow, all five runs of a nearly final build failed, with up to 37,007 stale names and 462,718 false ends. The earlier build had 462,611 in such a period.
- **The shorter leases alone:** In two alternating pairs of silent departures, the last end took 4.87 and 4.91 s with them. Without them it took 5.00 and 5.04 s, with one stale name each. No run had a false end.
- **Failed attempts:** Shorter leases for reachable origins too caused 11,594 false ends in one preload. Shortening them whenever eight origins expire together gave no gain.
  Small writes only after a slow one left 920 stale names. A frame sent before the first round after a pause prevented no restart.
  Small writes and the new order delayed the overdue ends of a pause, so they do not apply after one.
- **Test:** `internal/node/early_expiry_test.go`, `TestStarvedRelayPostponesGarbageCollectionUnlessMemoryIsScarce`. The size of a write has no test.
- **Cost:** Such a relay can end a name after 3.8 s without evidence, and its heap can grow to five times the live size. The median start of the two pairs was 4.9 and 6.9 s, against 8.7 and 7.6 s.

## Still open

- quic-go's pacer sends ten packets per wake-up, once the relay's own delays have raised the round trip. At 70 to 200 ms per wake-up, 5,000 ends of 150 bytes take over 4 s (`TestStarvedRelayEndsManyNamesInTime`). The library has no setting for that.
- A relay that resumes beside 160 busy loops gets 6 ms of CPU time a second, and needs 7 to 20 ms for 8,000 overdue ends. It misses the limit of 1 s, and restarts its live names in about half of the runs.
  Beside a full test run, the median of its last end was 4.5 s in seven runs, against 2.8 s in eight before the second attempt. Three later pairs with instrumented builds showed no clear difference.
- With 66 links per relay, 600 relays and the lab use 27 of 32 cores without a storm. The table now loads in 12 s, but the storm of starts caused 950,000 false ends and 191,000 stale names.
