# The wait for a standby's listing ended too early, or too late

- **Found by** two independent model testers of the fix in standby-end-is-lost.md.
- **How it showed:** A standby whose end waited behind 5,000 other ends started for up to 2 s. On a lossy uplink with one end per 200 ms, a failover of 10,000 names took up to 6.5 s.
- **Cause:** The relay stops waiting after 1 s without progress. It took each end of a name in question for progress, and no other message.
- **Fix:** A client serves both streams in turn, or the older first. The wait therefore ends once the listing has been arriving for 1 s, eight times as fast as the announce stream.
- **Failed attempts:** With one packet in any tick, 20 starts per 0.5 s delayed that failover by 4 to 5 s. With successive ticks alone, a backlog on 200 kbit/s had the reappearance again.
  A threshold of a packet in two successive ticks, or three in one, took 200 starts a second for a backlog.
- **Result:** Beside 200 starts a second, 10,000 standbys start in 2.1 s instead of 4.9 s with 3% loss, and in 2.8 s instead of 6.9 s with 8% on 1 Mbit/s (one run each).
- **Limit:** A backlog that waits for a retransmission for most of that second looks like none.
- **Test:** `TestStandbyWhoseEndWaitsBehindOtherEndsDoesNotStart`, `TestStandbyWaitsForAWholeListingOnlyIfTheAnnounceStreamIsAsBusy`, `TestUnlistedStandbyStartsInTimeBesideLargeBatchesOfStarts`.
- **Cost:** With up to 100 starts a second that failover takes 0.8 to 1.3 s (de8415a: 0.5 s).
