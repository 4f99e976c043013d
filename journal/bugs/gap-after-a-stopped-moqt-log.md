# A viewer lost the objects between two subscriptions to a MoQT publisher

- **Found by** a model tester, with no fault. The test of the fix found the freeze.
- **How it showed:** A viewer that joined 0.5 s after the last one had left lacked 1 to 13 frames, and got no error. A Go viewer that returned from an outage after the origin had stopped the track got no further frame and no result.
- **Cause:** The query arrived just after the stop, and the age of that end had not counted the delay of the answer. The viewer read the stopped log, and began the next one at its first group.
  The query for the next log also named the group after the last complete one. A relay disbelieves a client that states a group which the log has not reached, so it answered with the stopped log for ever.
- **Fix:** A viewer that is due only the newest group skips a stopped log. One that has read it splices the next by object ID, as after a move, and so fetches the gap or reports it. Its query names no group beyond the head.
- **Tests:** `TestViewerThatJoinsAsAMoQTTrackIsStoppedStartsInTheNextLog`, `TestViewerOfAStoppedMoQTTrackFetchesOrReportsTheGap`.
- **Cost:** The first frame of a viewer that joins within a round trip of the stop comes with the new subscription, as it does for any later viewer.
- **Remains:** The fix is in the viewer, so Go clients of 0.4 and the plain viewers of a relay of 0.4 keep the bug.
