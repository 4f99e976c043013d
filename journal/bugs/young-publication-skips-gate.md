# A name started again after its last publisher had left

- **Found by** an independent model tester of names with several publishers.
- **How it showed:** A distant second publisher came and left just before the first left. The name ended, and started again 60 ms later.
- **Cause:** The first start of a newer, young publication was exempt from the gate.
- **Fix:** It is exempt only in a takeover, or if its own origin replaces the name in the same step.
- **Failed attempts:** Exempting any claim in the round of the end left 2 and 3 restarts in 60, in two of three runs on busy cores.
- **Test:** `TestNewPublicationOfAnAbsentNameNeedsEvidenceFromAfterTheEnd`.
- **Cost:** A name that is published again just after its end waits for the next evidence. That delay was not measured.
