# The wait for a standby's listing ended too early, or too late

- **Found by** two independent model testers of the fix in bug-standby-end-is-lost.md.
- **How it showed:** A standby whose end waited behind 5,000 other ends started for up to 2 s. On a lossy uplink with one end per 200 ms, a failover of 10,000 names took up to 6.5 s.
- **Cause:** The relay stops waiting after 1 s without progress. It took each end of a name in question for progress, and no other message.
- **Fix:** Only a backlog prolongs that wait: about a packet of announcements of any name in one tick.
- **Test:** `TestStandbyWhoseEndWaitsBehindOtherEndsDoesNotStart`, `TestOccasionalEndsDoNotMakeStandbysWaitForAWholeListing`.
- **Cost:** That failover takes 1.3 s (de8415a: 0.5 s).
