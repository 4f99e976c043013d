# The lab could not report a false end of a move, or a wrong result

- **Found by** a model reviewer, in an audit of the tests.
- **How it showed:** Three relays in a line, 5,000 names of a Go publisher at one end, which is killed, and a middle relay that runs for 4 ms in each 104 ms. With relays of 0.4, 4,681 names ended at the middle relay after their publisher had moved.
  The checker of 0.4 passes that history. With 4 ms in each 44 ms, no name ended.
- **Cause:** A move ended a publication, which excused every end for 8 s. The runner also discarded what `Subscribe` reported, and nothing counted what was excused.
- **Fix:** An end after a move is false if the time without a session and the path's round trip are within 3 s. That leaves 1.55 s of the lease for the age of the evidence. The other ends after a move are counted as excused, as are those of `max_recovery_ms`.
  The runner compares each report of `Subscribe` with the frames that it has passed, and the checker has the violation `wrong_result`. The new checker reports the 4,681 false ends.
- **Limits:** A trace does not say which version its old build is, so moves are excused while any relay runs it. A result is judged only by the holes between received frames, so a loss of the first or last frames passes.
- **Test:** `TestVerdictsOnMoves`, `TestExcusedEndOfAMoveIsCounted`, `TestWrongResultOfSubscribeIsAViolation`, `TestReportIsJudgedByTheFramesSinceThePreviousOne`.
- **Cost:** An old history of Go clients can now fail its check. The measurements have the optional field `results`.
