# A `Subscribe` that crosses an end returns nil with another viewer's last group

- **Found by** an independent model tester of the clients.
- **How it showed:** A viewer had a finite track, and the publisher left 4 s later. A new `Subscribe` that crossed that end got frames 8 and 9 of 10, returned nil and missed the next publication, for 10 of 10 names.
- **Cause:** After a departure, the origin gives its last retained track to a request without a start group. That serves [a viewer that moved before the answer](move-before-the-answer-loses-a-short-broadcast.md), but the origin cannot tell it from a new one.
- **Attempt, undone:** The requesting relay rejected a retained production unless the request had a start group, replaced an earlier one, or was sent after the end. All 10 names then got the next publication. But an independent model tester showed a worse loss: with a round trip of 0.6 s or more and no fault, a waiting viewer got no frame of a short track that a nearer viewer had started, and no error, for 15 of 15 names.
- **Test:** `TestNewSubscriptionThatCrossesTheEndGetsNoEarlierCompletion`, expected to fail, with `TestReplacementOfAnUnansweredRequestGetsItsCompletion` as its control.
