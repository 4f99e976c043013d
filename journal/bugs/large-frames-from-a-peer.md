# Large frames between relays had no limit

- **Found by** a model tester: `finds/limits`, `large-frames-from-peer`. The evicted frames and the eviction of other tenants were found by reading.
- **How it showed:** One viewer of 40 tracks with frames of 8 MB took an edge with 256 MiB to 611 MiB. Another tenant's viewers saw about 5,000 false ends.
- **Cause:** Only clients' incomplete frames had a limit. A frame that a stream was still sending counted nowhere once the cache had evicted it. And while the cache spared a tenant's fresh frames, it evicted all other tenants instead.
- **Fix:** Both kinds count as held bytes, and a relay [interrupts the largest tenant's subscriptions](../shedding.md). The cache trims each tenant to its own share, in one pass, which also removes a cost that was quadratic in tenants.
- **Tests:** `TestLargeFramesWaitForMemoryAndSpareAnotherTenant`, `TestEvictedFramesThatViewersDoNotReadCloseOnlyTheSessionsBeyondTheLimit`, `TestRecordsThatAReaderAwaitsEvictNoOtherTenants`, and held_limit_test.go in `driver` and `litedriver`.
