# The lab published names that a relay refuses

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** A trace with `live/*` or `a/../b` timed out in the preload, or got a false `missing` violation. de8415a has it too.
- **Cause:** The lab checked only a path's limits, not the relay's rules for names.
- **Fix:** It uses the relay's check.
- **Test:** `TestNamesThatARelayRefusesAreReplaced`.
- **Cost:** A replaced name no longer has the prefix that it has in the trace, on the wire.
