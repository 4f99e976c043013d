# `subscribe` behind `moq-relay` repeats a group

**Found by** an independent model tester of the clients.

**Symptom.** It printed a group again after its publisher reconnected, in 6 of 7 runs.

**Cause.** Not traced.

**State.** Open, with no fix and no test.
