# A very large table expires in one round

**Found** after the fix for a herd of publishers, by killing all 600 of them: another tenant had no frame for 3.3 s, and one of its starts took 4.7 s.

**Cause.** All 1.5 million leases expired in one round, at about 2 µs each.

**Fix.** A round ends at most 65,536 publications of one cohort, and the next follows at once. Those rounds took 0.2 s at most.

**What remains.** Before that, the sessions become slow and then silent, in one round each of about 1 µs per name. The other tenant's frames paused for 2.1 s and 1.7 s.
Dividing those rounds would not help its leases, since no stamp may be sent until all members have their new state.

**Test.** `TestLargeTableExpiresInConsecutiveRounds` in `internal/core/claims`.
