# Each reconnection restarted the 15 s of `Shutdown` and `Close`

- **Found by** an independent model tester of recorded histories, and by a model reviewer.
- **How it showed:** With a relay that died after each handshake, `Shutdown` used its whole context of 45 s. `Close` has none.
- **Cause:** A new session counted as progress, and so did each request for the same records.
- **Fix:** After a reconnection, only a position that is sent for the first time since the end restarts the timeout. Other activity postpones it only while its session is open.
- **Tests:** `TestReconnectionsDoNotPostponeTheResultOfAWriter`, `TestSessionThatBeginsJustBeforeTheTimeoutTakesTheLog`.
- **Cost:** A publisher that has sent everything gives up if a second session fails more than 15 s later, although a third might have succeeded.
