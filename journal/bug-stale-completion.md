# A `Subscribe` that crossed an end returned nil with another viewer's last group

- **Found by** an independent model tester of the clients.
- **How it showed:** A viewer had a finite track, and the publisher left 4 s later. A new `Subscribe` that crossed that end got frames 8 and 9 of 10, returned nil and missed the next publication, for 10 of 10 names.
- **Cause:** After a departure, the origin gives its last retained track to a request without a start group. That serves [a viewer that moved before the answer](bug-move-before-the-answer-loses-a-short-broadcast.md), but the origin cannot tell it from a new one.
- **Fix:** The requesting relay can. It rejects a retained production unless the request has a start group, replaces an earlier one, or was sent after the end. All 10 names then got the next publication.
- **Test:** `TestNewSubscriptionThatCrossesTheEndGetsNoEarlierCompletion`, with `TestReplacementOfAnUnansweredRequestGetsItsCompletion` as its control.
- **Cost:** None measured. A request that is both rerouted before its answer and crosses the end can still get another viewer's production.
