# `Shutdown` was wrong in both directions after a takeover

- **Found by** an independent model tester of recorded histories. The false error was a known issue.
- **How it showed:** After a takeover of 7 s and a failback, the viewer had every frame and `Shutdown` returned `ErrFramesMissing`. If the replaced publisher's relay drained, the viewer lacked 57 of 90 frames and `Shutdown` returned nil.
- **Cause:** The result became final when the replaced log stopped, 4.55 s after the takeover, although viewers can fetch its rest for 15 s more.
  Any new reader erased the takeover, also an origin that only fetched what it was offered, and so did any later departure of another viewer.
- **Fix:** The writer keeps the takeover itself. Only a reader of the live log erases it, or a demand for the next log while the replaced one is retained. Until then the error is provisional.
- **Tests:** `TestFailbackRevokesTheErrorOfARetainedLog`, `TestNextOriginDoesNotHideATakeover`, `TestViewerThatLeavesDuringATakeoverDoesNotHideIt`.
- **Cost:** None.
- **Still open:** If the `Producer` completes its track during the takeover, the origin serves the rest after a failback and the publisher hears nothing. The error then stays (`TestFailbackRevokesTheErrorOfALogThatWasCompletedDuringTheTakeover`).
