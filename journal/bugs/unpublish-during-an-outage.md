# `Unpublish` during an outage lost the last frames

- **Found by** an independent model tester of the frame path.
- **How it showed:** The publisher's link was cut for 3.5 s, and it called `Unpublish` after 1 s. The frames of that second never arrived, although the client reconnected.
- **Cause:** Only a closing client offered its ended logs to a new session.
- **Fix:** Whenever a session ends before it has acknowledged the logs of an ended name, the client dials that address again, and offers them in a session that announces nothing. `Close` uses the same path.
- **Rejected:** Offering them to the next session helps only if that has the same relay. No other one accepts them, and viewers would not look there.
- **Test:** `TestLastFramesOfANameThatEndsInAnOutageReachItsOrigin`, with and without a fallback.
- **Cost:** The client has a second session until the acknowledgement, or tries for 15 s.
