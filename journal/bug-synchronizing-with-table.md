# A restarted relay stays synchronizing with its whole table

**Found by** an independent model tester of the operator's tools.

**Symptom.** A drained and restarted relay whose publisher has moved stayed `synchronizing` for 4.6 to 4.9 s in 7 of 9 restarts. `de8415a`, and a control with the publisher elsewhere, took at most 0.2 s.

**Cause.** By reading only: `IsReceivingTable` waits a lease for claims that never arrive.

**State.** Open, with no fix and no test.
