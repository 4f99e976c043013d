# A reload applied the old content of a source

- **Found by** a model tester of the operator's tools.
- **How it showed:** A key moved from a file into a JWKS URL that was already configured. The reload closed its 10 sessions.
- **Cause:** A known source was polled only after the new settings had been applied.
- **Fix:** The reload polls it first, unless it is already failing, so that an outage of the source does not delay a block in the relay's own file.
- **Test:** `TestReloadReadsAKnownSourceBeforeItApplies`.
- **Cost:** A reload waits for its sources, at most for their timeout.
