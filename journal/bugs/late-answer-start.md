# A late answer moved the start of a subscription

- **Found by** a model reviewer that wrote none of the code.
- **How it showed:** With an uplink that was blocked for 10 s, a viewer had 12 of the 410 frames since its call, and the result `complete`. With two logs during the wait it had 10 of 30.
- **Cause:** The viewer started at the head in the answer, and ignored a previous log that it had never read.
- **Fix:** After a wait of 1 s it asks the writer which group was the newest at the call, and reads each earlier log that was stopped since. See [the decision](../viewer-results.md).
- **Test:** `TestLateAnswerStartsAtTheGroupThatWasNewestAtTheCall`, `TestLateAnswerBesideThePreviousReleaseStartsAtAnEstimatedGroup`, `TestLateAnswerIsPrecededByTheLogsThatWereStoppedDuringTheWait`.
- **Cost:** One more round trip after a late answer. If nodes of 0.4 leave the question open, the start is estimated and the result is unverified.
