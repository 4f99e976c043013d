# Many publishers of the same names stalled other relays

- **Found by** an independent model tester of the core.
- **How it showed:** With 1,000 sessions of the same 200 names, unrelated starts and ends took up to 30 s.
- **Cause:** The table reported each changed publication, and the announcer visited all of its siblings each time. Sweeps and the search for twins were quadratic too. A claim beyond the limit of one name made the relay request all of the origin's claims twice a second.
- **Fix:** A review reports each name once. A round is bounded by the siblings that its claims visit (`TestRoundAppliesFewClaimsOfANameWithManyPublications`). A sweep is bounded, a flag marks twins, and such a claim is requested only once its name has room.
- **Test:** `TestReviewReportsANameOnceForAllOfItsPublications`, `TestClaimBeyondTheLimitOfOneNameIsRequestedOnlyOnceThereIsRoom`.
- **Second cause:** The case still failed in 1 of 4 runs, with a start of 13.7 s. `RequestEvidence` visited a route's members for each waiting publication, and now does so once per review
  (`TestCostOfAnEvidenceRequestDoesNotGrowWithTheRoute`). In three runs since, starts took at most 0.6 s and ends 0.3 s.
- **Cost:** None measured.
