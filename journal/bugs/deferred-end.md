# A clean end waited for a successor that had left

- **Found by** an independent model tester of the core.
- **How it showed:** A departed publisher stayed announced for 2.9 s, and its standby started after more than 3 s.
- **Cause:** An end beside a successor and a standby is deferred, and the successor's own end did not release it.
- **Fix:** It does now.
- **Test:** `TestEndIsNotDeferredForASuccessorThatHasLeft`.
- **Cost:** None measured. The end takes 63 ms.
