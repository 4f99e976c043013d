# The runbook overwrote a relay's environment file

- **Found by** an independent model tester of the operator's tools, by reading.
- **How it showed:** `deploy_relay` replaced `relay.env`, and with it any `RELAYMESH_DENY_CLIENT`.
- **Cause:** It wrote the protocol with `>`.
- **Fix:** It replaces only that variable.
- **Test:** `TestRunbookKeepsTheOtherVariablesOfARelay`, with mocks of `ssh`, `scp` and `systemctl`.
- **Cost:** None.
