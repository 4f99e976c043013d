# `publish` fails after a drain of 0 s

**Found by** an independent model tester of the operator's tools.

**Symptom.** `publish` reconnected and delivered every line, but exited with 1 and "incomplete delivery" in 6 of 6 runs. `de8415a`, and a control with the default drain, exit with 0.

**Cause.** By reading only: the session closes before the acknowledgement, and `GetDeliveryError` keeps that error after the next relay has the frames.

**State.** Open, with no fix and no test.
