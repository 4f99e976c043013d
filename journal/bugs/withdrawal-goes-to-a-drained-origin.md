# The withdrawal of a notice missed a writer that had moved

- **Found** without a test, and then reproduced in virtual time.
- **How it showed:** After a takeover, the replaced publisher moved, and a displaced viewer was cancelled. `Shutdown` returned `ErrFramesMissing` although every other viewer returned.
- **Cause:** The withdrawal went to the publication that the viewer last knew. A standby's move is not announced, so the viewer cannot know the next one.
- **Fix:** A relay routes a withdrawal or a revocation like any query for a head: to the log's latest location, for which it searches after 1 s without a reply.
- **Test:** `TestWithdrawalReachesAWriterThatHasMovedDuringTheTakeover`, with a relay that knows the location and one that does not.
- **Limit, by reading:** A previous origin that still runs, and has dropped the log 15 s after the move, replies that it is absent.
