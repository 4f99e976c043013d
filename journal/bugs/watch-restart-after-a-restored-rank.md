# A returning standby restarted its names in `Watch`

- **Found by** a model tester that checked a record against the promises.
- **How it showed:** After a restart of the relay of a standby and a `Watch`, all 1,000 names restarted, although the winner's origin was untouched.
- **Cause:** `Watch` held back only an unranked standby. The relay restored that rank before it had the winner's claim.
- **Fix:** It also holds back a publisher that is older than the one that it shows.
- **Test:** `TestWatchWaitsForTheWinnerAfterARestartedRelayHasRestoredTheRankOfAStandby`
