# A restarted relay stayed synchronizing with its whole table

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** A drained and restarted relay whose publisher had moved stayed `synchronizing` for 5.0 s. A relay that restarted just after another origin's drain took 5 s, or 10 s if that origin stayed down.
- **Cause:** Peers offer the live set of a process that has exited, but no claim of its members. The origin's review was therefore queued at every tick, and `IsReceivingTable` counted every queued review.
- **Fix:** The relay's own earlier processes do not count, for a takeover either, because it would refuse their claims. Another origin does not count once it lacks only the claims of sets whose stamp is too old for a start, and neither a stamp nor a claim has arrived for 750 ms.
- **Test:** `TestTableIsCompleteWithoutTheClaimsOfAProcessThatHasExited`. On real processes the three cases took 0.5 s (0.75 s with 2,100 names), 1.0 s and 1.0 s, each with the whole table.
- **Cost:** None measured. A relay still waits while the stamp of another origin that has exited is under 3 s old, since it cannot tell that from a slow table.
