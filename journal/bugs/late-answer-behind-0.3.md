# A late answer behind 0.3 lost frames with the result `complete`

- **Found by** a model tester of recorded histories, on real processes.
- **How it showed:** A track already crossed a relay of 0.3. A second viewer subscribed during an outage of 1.5 to 3 s, started at the newest group of the answer, and lacked 15 to 30 frames. `Subscribe` returned nil.
- **Cause:** A viewer did not ask for its start in a partial log, whose writer cannot be asked. It requested earlier groups only if the adapter had joined the log after its call.
- **Fix:** It asks in a partial log too. The node that has joined the log answers from its arrival times, which can only make the start earlier.
- **Test:** `TestLateAnswerForAPartialLogStartsAtTheGroupThatWasNewestAtTheCall`. The tester's case passed in 2 of 2 runs.
- **Cost:** One more round trip before the first frame of such a viewer.
