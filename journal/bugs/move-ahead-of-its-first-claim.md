# A move that overtook its first claim had no mark

- **Found by** a model tester: three of six relays drained during 15,000 changes a second.
- **How it showed:** Names that had started just before their publisher moved ended for up to 4 s at relays with a backlog of claims.
- **Cause:** The next origin marked a move only if it knew the previous publication at the start. The previous session closed 3 s later, and that end passed the new claim.
- **Fix:** The origin also marks the move when the claim of an older publication of the same run arrives within 15 s.
- **Test:** `TestMoveThatOvertakesItsFirstClaimEndsNothing`
