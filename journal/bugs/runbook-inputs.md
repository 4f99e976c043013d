# The runbook took comments for names, and checked without `relay.env`

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** By reading.
- **Cause:** `mapfile` read every line, and `ssh` lacks the variables of the unit.
- **Fix:** The list is filtered, and `systemd-run` supplies the variables.
- **Test:** `TestRunbookUpgradesOnlyTheNamesOfANamesFile`, `TestRunbookChecksTheConfigurationWithTheVariablesOfTheRelay`. `systemd-run` is a mock there; the real one was not run.
- **Cost:** None.
