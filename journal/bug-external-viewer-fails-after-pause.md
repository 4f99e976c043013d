# `subscribe` at `moq-relay` fails after a pause of its publisher

**Found by** an independent model tester of the clients.

**Symptom.** After a pause of 3 s it exited with 1, for a stream reset with code 0, in 4 of 4 runs.

**Cause.** By reading only: `finishFirstReception` treats that reset as final.

**State.** Open, with no fix and no test.
