# A drain ignores a reloaded timeout

**Found by** an independent model tester of the operator's tools.

**Symptom.** A reload of `drain-timeout` from 20 s to 1 s during a drain was logged as a success, but the relay exited after 19.3 to 19.5 s in 3 of 3 runs.

**Cause.** By reading only: `Drain` reads the timeout once.

**State.** Open, with no fix and no test.
