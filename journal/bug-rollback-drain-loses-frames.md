# A drain during a rollback loses frames silently

**Found by** an independent model tester of the whole system.

**Symptom.** In one run on saturated cores, with relays of `0556bc2` on the path, viewers missed 6 to 28 frames without an error when a current origin drained. The run had no control.

**Cause.** Not confirmed.

**State.** Open, with no fix and no test.
