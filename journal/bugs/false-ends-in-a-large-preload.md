# 1,000 relays on 32 cores had false ends while their table loaded

- **Found by** `relaymesh lab run production-1000 --family tiered`, in one run of three.
- **How it showed:** Up to 280,000 false ends in the preload, most of them of the names of a few gateways.
- **Cause:** The kernel left a gateway on one core with dozens of other relays for seconds, while other cores idled. Stamps waited in its socket for longer than a lease.
- **Fix:** An event loop that is 100 ms overdue and gets under a quarter of a core [moves to another processor](../processor-migration.md).
- **Test:** `TestLoopIsStarvedOnlyWhileItIsOverdueAndWaitsForAProcessor` and `TestThreadLeavesItsProcessorAndKeepsItsAffinity`. Only the lab shows the kernel's part.
