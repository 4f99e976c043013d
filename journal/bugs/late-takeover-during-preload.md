# A takeover arrived late on a saturated host

- **Found by** runs of the lab: `production-uneven --family tiered --seed 7102`, and `production --family deep` with a standby for a quarter of the names.
- **How it showed:** Names with two publishers restarted over 8 s after both had begun, which counts as a false end.
- **Cause:** A name started while the claim of its newer publication was in a backlog. The takeovers more than doubled the time of that backlog.
- **Fix:** A late relay [holds the first starts](../held-starts.md) of a large backlog that has a contested name. Names that started before still restart late if the backlog takes over 8 s.
- **Test:** `TestLateClaimOfABacklogEndsNoName` and `TestTakeoverInABacklogDoesNotWaitForItsOtherClaims`. The remainder is `TestNameThatStartsBeforeItsBacklogShowsRestartsInTime`, an expected failure.
