# A relay is ready with a part of a slow table

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** With 10,000 names at 250 kbit/s, `/readyz` was 200 after 10 s with 43 to 69% of them, in 4 of 4 runs. At 1 Mbit/s it was right.
- **Cause:** `synchronizationTimeout` ends the wait. v1 does not mark the end of a table, and on v2 a peer can withhold one origin's table indefinitely.
- **Fix:** None was attempted. Without the timeout, steady churn or one such origin could keep a working relay out of service.
- **Test:** `TestTableThatTakesOverTenSecondsIsNotCompleteEarly`, expected to fail.
