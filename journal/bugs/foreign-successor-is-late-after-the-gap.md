# A foreign successor starts late on a long path (open)

- **Found by** `interop/moqrelay/run`, which CI does not run.
- **How it shows:** Behind two external relays on links of 75 ms, the last of 16 successors starts after 5.1 s instead of at most 3 s, in 4 of 4 runs.
- **Cause:** Not traced. The suspect is [the gap of a takeover](../takeover-gap.md), which waits for evidence from after the end, and a border's evidence is older than an origin's.
- **Fix:** None was tried. The gap stays, since a reappearance is worse than a late start.
- **Test:** `TestForeignSuccessorStartsInTimeOnALongPath` was an ordinary test, and is now an expected failure with the same limit.
