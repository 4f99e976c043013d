# A name started again after its last publisher had left

- **Found by** an independent model tester of names with several publishers.
- **How it showed:** A distant second publisher came and left just before the first left. The name ended, and started again 60 ms later.
- **Cause:** The first start of a newer, young publication was exempt from the gate.
- **Fix:** It is exempt only in the step in which the name ends, which is a takeover.
- **Test:** `TestNewPublicationOfAnAbsentNameNeedsEvidenceFromAfterTheEnd`.
- **Cost:** A name that is published again just after its end waits for the next evidence. That delay was not measured.
