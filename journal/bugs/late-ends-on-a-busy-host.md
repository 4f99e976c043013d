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
- **Result,** with a pause of bulk work that was [removed later](stalls-defer-starts-and-probes.md): Silent departures in a storm left no stale name in two runs, against 53 and 0. The upgrade had 0 and 2,814, against 10 and 9,949; the machine's speed varied widely between these runs.
  In two simultaneous pairs with 60 relays on one core each, long names left 4,039 and 10,995 stale names, against 27,334 and 45,922.
- **Result without that pause:** 0 and 8 stale names for silent departures (181 before, in a run between them), 0 for the upgrade and 320 for long names.
  While the machine was slow, all five runs of a nearly final build failed, with up to 37,007 stale names and 462,718 false ends. The earlier build had 462,611 in such a period.
- **The shorter leases alone:** In two alternating pairs of silent departures, the last end took 4.87 and 4.91 s with them. Without them it took 5.00 and 5.04 s, with one stale name each. No run had a false end.
- **Failed attempts:** Shorter leases for reachable origins too caused 11,594 false ends in one preload. Shortening them whenever eight origins expire together gave no gain.
  Small writes only after a slow one left 920 stale names. A frame sent before the first round after a pause prevented no restart.
  Small writes and the new order delayed the overdue ends of a pause, so they do not apply after one.
- **Test:** `internal/node/early_expiry_test.go`, `TestStarvedRelayPostponesGarbageCollectionUnlessMemoryIsScarce`. The size of a write has no test.
- **Cost:** Such a relay can end a name after 3.8 s without evidence, and its heap can grow to five times the live size. The median start of the two pairs was 4.9 and 6.9 s, against 8.7 and 7.6 s.

## Small writes exceeded the memory limit

The writes of 8 KiB first applied to tables too. `tablePacer` counts outputs, so far more watchers began their tables at once, and a late relay exceeded `max-memory-mib`.
Since 86381af, the outputs of a table keep their size. That commit added no test.

## Whether the shorter leases are needed

They stay, because they prevent late ends at a relay with 1.5% of a core. With 120 relays on two cores, the variation between runs hides any gain. Each figure is the stale names of one run.

| Workload | With them | Without them |
| --- | --- | --- |
| 200 silent departures, seen at a relay with 1.5% of a core and 400 publishers | 0, 0, 0 | 2, 2, 3, by up to 0.14 s |
| The same with 200 publishers; with 150 | 0; 26, 0 | 1; 0 |
| Silent departures in a storm | 0, 0, 0, 21, 0 | 0, 23, 0, 0, 0 |
| Long names and a partition | 5,159, 812 (later runs: 22,413, 0, 1,951) | 8,986, 18,757 |
| The upgrade | 0 | 0 |

## Still open

- Ends need CPU time that a starved relay does not get. The 20,000 of `TestStarvedRelayEndsManyNamesInTime` take 13 to 20 ms, and the shortest lease leaves that relay 18 ms.
  With long names, a relay behind the partition has 1.7 MB of ends and 17 ms a second. quic-go's pacer also sends only ten packets per wake-up, and has no setting for that.
- One timely wake-up resumes bulk work although ends are queued. Keeping the pause for as long as the last round was late gave no gain, and was undone: 8,094 to 23,509 stale long names in three runs, against 2,250 and 6,044.
- [A relay that resumes](overdue-ends-wait-after-a-pause.md) and [the dense mesh](dense-mesh-floods-changes.md) have their own entries.
