# One credential's churn gets other tenants' sessions closed

**Found** by a model tester: at a relay with 128 MiB, two sessions replaced 18,000 names a second, and the memory guard closed nearly all sessions.

**Cause.** Each end left a tombstone for 15 s. Only `max-broadcasts` bounded them, so 270,000 took the memory, and closing a session freed none.

**Fix.** Tombstones take at most an eighth of the memory limit. Above that, the origins that have the most keep theirs for half as long at each tick, except for names with subscribers.
The table's `freedGate` keeps such a name from reappearing, and slow watchers now respect it too. The peak RSS fell from 134 to 106 MiB, and 915 false ends to none.

Slowing the credential at its origin was rejected. It does not protect a peer with less memory, and it would hold back a publisher that ends and restarts a table which fits.
The cost is that other tenants of that origin also have shorter tombstones while the churn lasts, which can delay a start by a round trip.

**Test.** `TestChurnLosesOnlyTheTombstonesOfItsOriginAtTheMemoryLimit` in `internal/core/claims`.
