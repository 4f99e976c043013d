# A foreign successor started late on a long path

- **Found by** `interop/moqrelay/run`, which CI does not run.
- **How it showed:** Behind two external relays on links of 75 ms, the last of 16 successors started after 5.1 s instead of at most 3 s, in 4 of 4 runs.
- **Cause:** [The gap of a takeover](../takeover-gap.md) waits for evidence from 0.4 s after the end, and a query's evidence is 1.35 s old. Each of the two borders waited that long in turn.
- **Fix:** A border probes a publisher whose name has a recent gate, which dates the evidence exactly. That gave 3.2 s, and twice the rate of probes gave 2.7 s. It needs a moq-lite-04 publisher at the border's neighbor.
- **Failed attempt:** The same for a name that returns with the same hop ID. Borders that count its restarts differently then no longer agreed within the gap, which caused a second restart.
- **Tests:** `TestForeignSuccessorStartsInTimeOnALongPath` and `TestForeignStandbyStartsInTimeBehindASecondExternalRelay`.
- **Cost:** Four probes a second for 4.55 s after each gate, which `moq-relay` logs.
