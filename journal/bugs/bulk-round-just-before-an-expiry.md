# A round of bulk work delayed the ends of a partition

- **Found by** `TestSevereOverloadOnlyDelaysStarts` in CI, at seed 112. Its search stops at the first late start, so it reaches that seed only with many cores.
- **How it showed:** An edge ended a name 5.14 s after its publisher had left, just before a partition.
- **Cause:** The edge's pause of 1 s ended 3 ms before those leases expired. The round that followed handled 64 KB, which took 1 s on the saturated host, and no lease expires during a round.
  The lead did not apply, because the origin's last stamp had arrived 1.4 s late.
- **Fix:** During the 1 s pauses a round has a quarter of the size, as at a starved relay. The quantum is unchanged. Seeds 82 to 281 then failed only by late starts, 6 of them.
- **Test:** `TestRoundsAreShortBeforeAPartitionExpires`, `TestBulkWorkBeforeAPartitionExpiresDelaysNoEnd`.
- **Cost:** Four rounds per quantum instead of one, during those pauses only. It does not cure the [stale names of 170 relays on 2 cores](../ends-before-starts.md#stale-names-beyond-the-overload-cases).
  In one run each, `peak-origin-killed` passed, and the starts of `uneven-storm` took 1.46 times the floor. `peak-region-cut` (seed 6201) had 12 late starts at two relays, and 11 at two others without this change.
  Those relays had probably entered the 1 s pause. That was not traced.
