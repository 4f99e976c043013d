# A relay was ready without a table, or while isolated

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** A relay that dials nobody answered `/readyz` with 200 and 0 of 10,000 names, and again after a reload in a partition.
- **Cause:** Only dialed links counted for `synchronizing`, and a reload forgot all lost peers.
- **Fix:** All links count, and the state lasts until some peer's table has arrived, however late the first link forms. The reload of an isolated relay forgets only peers that closed their link.
- **Test:** `TestRelayThatDialsNobodyIsNotReadyWithoutTheTableOfItsPeer`, `TestReloadDoesNotMakeARelayReadyWhosePeersStillRun`.
- **Cost:** A relay without any peer is ready 2 s after its start instead of at once. It accepts clients meanwhile.
