# Waiting groups and subscriptions displaced each other at the memory limit

- **Found by** an independent model tester of the clients.
- **How it showed:** With `max-cache-mib` at 64, a cut of 2 s lost up to 906 of 42,000 small groups, and one client's idle subscriptions cost another 353 of 5,217. At 256, a slow peer link made a relay refuse all new subscriptions.
- **Cause:** Each waiting group was charged for a stream that it did not have, a peer's backlog had no limit of its own, and subscriptions were admitted up to the limit for groups.
- **Fix:** A group is charged for its stream when it opens one. A peer's backlog has a client's limit. Groups may use an eighth of the memory beyond the limit for subscriptions.
- **Test:** `TestBackfillOfSmallGroupsNeedsNoMemoryForAStreamEach`, `TestSlowPeerLeavesOverheadCapacityToOthers`, `TestSubscriptionsUpToTheMemoryLimitLeaveRoomForTheGroupsOfOthers`.
- **Cost:** The cache can shrink to an eighth of the limit instead of a quarter.
