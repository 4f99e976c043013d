# The last relay of a fleet stayed `isolated`

- **Found by** an independent model tester.
- **How it showed:** After the documented removal of the other relays, `/readyz` stayed at 503.
- **Cause:** An isolated relay kept even the peers that had drained.
- **Fix:** A relay that lists only itself forgets them. It still keeps one that has crashed, which may be behind a partition.
- **Test:** `TestRelayThatListsOnlyItselfIsReadyOnceTheOthersHaveClosed`.
- **Cost:** None known.
