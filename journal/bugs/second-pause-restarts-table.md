# A second pause restarted the whole table

- **Found by** an independent model tester of the fixes.
- **How it showed:** Two pauses of 5 s, 0.5 s apart, restarted all 9,000 names (de8415a: 0).
- **Cause:** Evidence that arrived between the pauses was dated within the first, so the wait after that pause applied again.
- **Fix:** `Clock.FindPauseEnd` takes the first pause that began after the evidence. The case then passed its one run.
- **Test:** `TestEvidenceFromWithinOnePauseGetsTheWaitAfterTheNextOnly`.
- **Cost:** None measured.
