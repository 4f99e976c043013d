# A short cut within 3 s of another fault causes a false end

- **Found by** the simulation. It is open.
- **How it shows:** The example of the allowance `overlapping-faults` ends a live name after a cut of 1.8 s.
- **Cause:** Links outside the tree carry one stamp a second, so the lease is already old when the cut begins.
- **Attempts:** None. More frequent stamps would add to the CPU time of heartbeats, which already saturates dense meshes.
- **Test:** `TestShortCutAfterAnotherFaultCausesNoFalseEnd` is an expected failure.
