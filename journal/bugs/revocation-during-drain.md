# A draining relay ignored a revocation

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** With a `drain-timeout` of 60 s, a denied publisher kept sending after SIGHUP.
- **Cause:** The command left its signal loop to drain.
- **Fix:** The drain runs beside the loop.
- **Test:** `TestDrainingRelayAppliesARevocation`.
- **Cost:** None.
