# An origin reused publication IDs

- **Found by** an independent model tester of the core.
- **How it showed:** With one wall clock 2 minutes ahead, ended names reappeared and stayed, live names were lost, and a reconnection of 120,000 names took up to 15.8 s.
- **Cause:** An ID above a sibling from the future was drawn from the same 1,024 values each time, and checked only against those that the process still held. A v2 message without a name then meant another publication. A clock before 2025 gave all processes the same IDs.
- **Fix:** IDs come from one ascending sequence, or from reserved ranges that it skips. A range begins at a random offset, and so does a clock out of range. v2 names each publication while its origin has two live sets. A live set merges IDs that arrive out of order once per version.
- **What did not work:** The first fix added multiples of 37 hours to the sequence. The same tester showed that a clock error of 1 s then outlasted the name, and made origins of de8415a reuse their IDs.
- **Test:** `TestIDsAboveASiblingFromTheFutureAreNotReused`, `TestIDsReturnToTheClockSoonAfterASiblingFromTheFuture`, `TestProcessesWithAWallClockOutOfRangeMintDifferentIDs`, `TestSuccessorThatRepeatsIDsKeepsItsNames`.
- **Cost:** The 120,000 names start in 0.5 s. A relay stores nothing, so two of its processes differ with high probability only. A relay that was cut off across the restart could still confuse two equal IDs.
