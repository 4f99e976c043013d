# A relay is ready with a part of a slow table

- **Found by** an independent model tester of the operator's tools; the further cases by the model fixer and an independent model tester of its attempt.
- **How it showed:** With 10,000 names at 250 kbit/s, `/readyz` was 200 after 10 s with 43 to 69% of them, in 4 of 4 runs. At 1 Mbit/s it was right. Behind the first release it was 200 after 0.8 s, with about 200 of 700 names. Beside a fast peer, it was 200 without any name of the slow one in 4 of 22 runs.
- **Cause:** `synchronizationTimeout` ends the wait. v1 does not mark the end of a table, and on v2 a peer can withhold one origin's table indefinitely. A slow link also delivers so few bytes per tick that it counts as quiet. No message reports that a peer has no table itself.
- **Attempt, undone:** The timeout waited while the table's peak size grew by 32 names and 1/128 per lease. The relay then had all 10,000 names when it was ready. But new starts count as growth too: with 400 starts and 370 ends a second and no fault, a relay with the whole table stayed `synchronizing` for up to 552 s, in 5 of 5 runs, and one did so after a cut of 2.5 s. That takes working relays out of service while the load grows. It also still was ready early if 3,000 other names ended during the transfer.
- **Test:** `TestTableThatTakesOverTenSecondsIsNotCompleteEarly` and `TestRelayIsNotReadyBeforeItsOnlyPeerHasATable`, expected to fail.
