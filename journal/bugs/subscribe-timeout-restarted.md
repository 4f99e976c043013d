# Reconnections and empty successors suspended the timeout of Subscribe

- **Found by** a model tester and a model reviewer that wrote none of the code.
- **How it showed:** With a drain every 12 s, or after a successor of 0.1 s without a log, `Subscribe` did not return after its publisher had crashed.
- **Cause:** The 15 s counted from the latest session, and a successor cancelled them for good.
- **Fix:** The client has a clock that advances in all its sessions. A loss is reviewed every second until the call ends or another log has started.
- **Test:** `TestTimeoutOfSubscribeCountsAcrossReconnections`, `TestSuccessorWithoutALogDoesNotSuspendTheResult`.
- **Cost:** One timer a second for a call that has an unanswered loss.
