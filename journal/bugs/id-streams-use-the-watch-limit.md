# A drain failed `Watch` calls that were within their limit

- **Found by** a model tester of the clients at their limits.
- **How it showed:** After a drain, 409 of 1,000 calls returned "a limit of the relay was exceeded", and so did 170 of 700 at 70% of a credential's limit. Version 0.4 has it too.
- **Cause:** A large view opens a second stream, of IDs, during a move. Those raced with the main streams for one quota.
- **Fix:** The relay counts ID streams by themselves, against the same numbers. That also serves clients of 0.4. A relay of 0.4 still counts both together.
- **Test:** `TestWatchCallsAtTheirLimitSurviveAMove`
