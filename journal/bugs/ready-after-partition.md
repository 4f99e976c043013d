# A relay was ready after a partition before it had its table

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** For 0.2 to 0.45 s, `/readyz` was 200 with less than half of 40,000 names.
- **Cause:** Only the first table after the start was waited for.
- **Fix:** A relay that has been `isolated` is `synchronizing` again, as after its start.
- **Test:** `TestRelayThatHasLostEveryLinkIsNotReadyBeforeTheNextTable`, `TestRelayIsNotReadyAfterACutBeforeItHasItsTableAgain`.
- **Cost:** Such a relay is ready at least two ticks after its link.
