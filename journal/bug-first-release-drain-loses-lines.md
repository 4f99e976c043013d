# The drain of a relay of the first release lost lines, and `publish` succeeded

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** With links of 80 ms, each of 8 publishers lost 8 to 10 lines and exited with 0.
- **Cause:** That relay sends no GOAWAY, and resets its subscription seconds before it closes the session. The publisher took the reset for its last subscriber's departure.
- **Fix:** After such a reset the publisher keeps the track for 5 s. If the session closes, the next subscription starts at the groups of the last second, or else `Shutdown` fails.
- **Test:** `TestFramesInFlightAtTheDrainOfTheFirstReleaseAreSentAgainOrReported`.
- **Cost:** At such relays a Producer can outlive its last subscriber by 5 s more, and a drain repeats those lines.
- **Still open:** Only the viewers that wait for the next relay's first subscription start at the resent groups. `publish` starts no group for 3 s, so later ones get the newest of them, but can miss the end of the one before it
  (`TestResentGroupsReachAViewerThatSubscribesLater`). If the input ends between the reset and the close, nothing tells the drain from a departure.
