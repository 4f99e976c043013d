# Refused names displaced accepted ones in a move

- **Found by** a model tester of the clients at their limits.
- **How it showed:** With 100 accepted and 10 refused names, a drain ended 8 to 10 accepted ones for good. Version 0.4 has it too.
- **Cause:** A session announced the client's names in the order of a map.
- **Fix:** It announces the oldest first, and those with a reported refusal last. A later model tester showed that this needs every refusal, of which a relay dropped those beyond 64 unsent ones. It now sends the Go package each refusal for a limit.
- **Test:** `TestRefusedNamesDisplaceNoAcceptedOneInAMove`
