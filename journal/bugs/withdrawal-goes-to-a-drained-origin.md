# The withdrawal of a notice misses a writer that has moved (open)

- **Found** without a test, and then reproduced in virtual time.
- **How it shows:** After a takeover, the replaced publisher moves, and a displaced viewer is cancelled. `Shutdown` returns `ErrFramesMissing` although every other viewer returns.
- **Cause:** The withdrawal goes to the publication that the viewer last knew. A standby's move is not announced, so the viewer cannot know the next one.
- **Not fixed:** Relays would have to search for the log of a withdrawal, as they do for other queries. That was not tried.
- **Test:** `TestWithdrawalReachesAWriterThatHasMovedDuringTheTakeover`, an expected failure.
