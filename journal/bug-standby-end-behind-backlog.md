# The wait for a standby's listing ended too early, or too late

- **Found by** two independent model testers of the fix in bug-standby-end-is-lost.md.
- **How it showed:** A standby whose end waited behind 5,000 other ends started for up to 2 s. On a lossy uplink with one end per 200 ms, a failover of 10,000 names took up to 6.5 s.
- **Cause:** The relay stops waiting after 1 s without progress. It took each end of a name in question for progress, and no other message.
- **Fix:** Only a backlog prolongs that wait: about a packet of announcements of any name in two successive ticks, or three packets in one.
- **Failed attempts:** With one packet in any tick, 20 starts per 0.5 s delayed that failover by 4 to 5 s. With successive ticks alone, a backlog on 200 kbit/s had the reappearance again.
- **Still open:** This is a threshold, not a fact. Faster changes on a lossy uplink make standbys wait for their listing (`TestUnlistedStandbyStartsInTimeBesideLargeBatchesOfStarts`), and a backlog that stalls for 1 s ends the wait.
- **Test:** `TestStandbyWhoseEndWaitsBehindOtherEndsDoesNotStart`, `TestOccasionalEndsDoNotMakeStandbysWaitForAWholeListing`.
- **Cost:** That failover takes 1.3 to 1.7 s (de8415a: 0.5 s).
