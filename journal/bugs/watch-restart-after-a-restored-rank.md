# An older publisher restarted its names in `Watch`

- **Found by** a model tester that checked a record against the promises.
- **How it showed:** After a restart of the relay of a standby and a `Watch`, all 1,000 names restarted, although the winner's origin was untouched. A drain within 1 s after a takeover likewise restarted 4,000 of 5,000.
- **Cause:** `Watch` held back only an unranked standby. The relay restored that rank before it had the winner's claim. In the drain, the next relay had yet to apply the takeover.
- **Fix:** It also holds back a publisher that is older than the one that it shows from an earlier session. If that winner has left during a crash, the standby starts up to 2 s later.
- **Tests:** `TestWatchKeepsTheWinnerWhileItsNextRelayLacksTheTakeover`, `TestWatchWaitsForTheWinnerAfterARestartedRelayHasRestoredTheRankOfAStandby`
