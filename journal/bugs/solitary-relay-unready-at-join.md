# The only ready relay left service when others joined

- **Found by** an independent model tester.
- **How it showed:** `/readyz` gave 503 for 0.7 s when a second relay joined, and for up to 6 s with seven.
- **Cause:** Its first link made it wait for a table that no relay had.
- **Fix:** It stays ready unless the first report of a peer says that this has a table.
- **Test:** `TestSolitaryRelayStaysReadyWhileNewRelaysJoin`, `TestSolitaryRelayWaitsForTheTableOfAMeshThatFindsIt`.
- **Cost:** It also stays ready until that report, and beside a peer that is still receiving a table from elsewhere. Any ready relay does so when a partition heals.
