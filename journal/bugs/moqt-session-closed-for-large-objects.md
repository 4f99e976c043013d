# Large incomplete objects close a MoQT publisher's session

**Found by** an expected-failure test. **Cause:** MoQT's data streams named no transfer, so the memory limit could shed only the whole session.

**Fix.** It fails one track at a time, with an error for its viewers. Stopping the log for a retry was not built, because a PUBLISH cannot be repeated by the relay.

**Test.** `TestMoQTPublisherKeepsItsSessionWithLargeIncompleteObjects`.
