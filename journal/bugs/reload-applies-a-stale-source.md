# A reload applied the old content of a source

- **Found by** a model tester of the operator's tools.
- **How it showed:** A key moved from a file into a JWKS URL that was already configured. The reload closed its 10 sessions.
- **Cause:** A known source was polled only after the new settings had been applied.
- **Fix:** The reload polls it first, for at most 1 s. A reload that fails applies what it has polled.
- **Tried first:** waiting for the whole request unless the source was already failing. A stalled JWKS URL then delayed a `deny-client` by 10 s.
- **Test:** `TestReloadReadsAKnownSourceBeforeItApplies`, `TestReloadDoesNotWaitForAStalledSource`.
- **Cost:** A reload can take 1 s longer. A source that needs more is applied just after it, as before.
