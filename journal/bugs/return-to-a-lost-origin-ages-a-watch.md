# A name that returned to a lost origin aged a slow Watch's other leases

- **Found by** `TestSlowWatchThatMovesWithItsPublisherRestartsNoName`, in about one run of five, once a drain waited for its moves.
- **How it showed:** 1,150 live names ended at a `Watch` on a link of 0.5 Mbit/s.
- **Cause:** A publisher ended one name just as its previous relay exited, so the older publication continued it until its lease expired. That move capped the lease of the live origin at the lost one's, since only the next origins of moves were compared.
- **Fix:** The previous origins count too, so that name gets a lease of its own.
- **Test:** The same. It then passed 40 of 40 runs.
