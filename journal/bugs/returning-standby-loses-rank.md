# A standby that reached a relay without its old claim lost its rank

- **Found by** a model tester, by reading and on real processes, and by the simulation's new family `ranks`.
- **How it showed:** It passed other standbys in 39 of 500 schedules. It took over for good from a winner without a run, or if its next relay had no table after 4.55 s. `Watch` at a relay that both publishers shared restarted all 10 names twice.
- **Cause:** Only the winner's rank was ever restored, and only against a relay in its first 4.55 s. That relay itself took the standby for a newer publisher.
- **Fix:** [The neighbors report the standby's rank](../publication-ids.md#ranks-at-a-relay-that-lacks-the-old-publication). A relay that has just started waits for them. If the standby returns first, `Watch` holds its start until the winner's entry has expired. The queue of reports no longer drops all beyond 512.
- **Test:** `TestStandbyThatReturnsToItsRestartedRelayKeepsItsRank`, `TestStandbyThatMovesToARelayWithoutItsClaimsStaysAStandby`, `TestRestartedRelayShowsNoTakeoverByItsReturningStandby`, `TestRanksThatWereOnceLost`, `TestWatchSeesNoRestartWhenAStandbyReturnsToItsRelay`.
- **Cost:** A new control item, with a capability. In a relay's first 4.55 s, a takeover waits up to 2.75 s for the peers' live sets, and 1 s more if its origin has restarted. `Watch` reports a takeover from during its own reconnection about 2 s later.
- **Correction:** `Watch` at first held such a start after every failover, and a model tester saw a successor start after 5.2 s instead of 2.5 s. It now does so only if it returns to the same address, or both publications have one origin (`TestSuccessorStartsInTimeInAWatchThatFailsOver`).
- **Open:** a `Watch` that fails over to another relay which has just restarted still ends the winner for a standby there. It cannot tell that standby from a successor, so nothing was tried (`TestWatchSeesNoRestartWhenAStandbyMovesToARestartedFallback`).
