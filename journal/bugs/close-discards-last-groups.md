# A foreign publisher's close discards its last groups, and the track counts as complete

**Found by** a model tester (K38), and by `moq-test-client` (K50).

**Cause.** After FIN, an orderly close ended a plain log at once. Open groups counted as abandoned, and absent ones as unused numbers.
MoQT did the latter after a PUBLISH_DONE without a stream count.

**Fix.** The result is unknown if a group is open, or absent from a series that has had no unused number. `moq import` of moq-cli 0.14.10 still completes its video track in 6 of 6 runs over moq-lite-04 to 06.
A publisher that never ends its last group, and closes within 5 s of FIN, now causes an error.

**What no relay can detect.** Publisher A sends group 0 and FIN. Publisher B also has a group 1, of which no byte leaves before its close, or before any timeout of the relay.
moq-lite-04 states no last group, so the input is the same. A needs nil in bounded time, and B an error. The same holds for MoQT without a stream count.
Both results are `unverified`, which `RequiresVerification` turns into an error.

**Tests.** `TestCloseAfterFINIsALossIfAGroupIsOutstanding`, `TestMoQTTrackDoesNotEndCleanlyAfterALoss`.
