# `Shutdown` was wrong in both directions after a takeover

- **Found by** an independent model tester of recorded histories. The false error was a known issue.
- **How it showed:** After a takeover of 7 s and a failback, the viewer had every frame and `Shutdown` returned `ErrFramesMissing`. If the replaced publisher's relay drained, the viewer lacked 57 of 90 frames and `Shutdown` returned nil.
- **Cause:** The result became final when the replaced log stopped, 4.55 s after the takeover, although viewers can fetch its rest for 15 s more.
  Any new reader erased the takeover, also an origin that only fetched what it was offered.
- **Fix:** The writer keeps the takeover itself, and its error is provisional while the log is retained. Only a reader of the live log erases it, or a subscription without ranges, which an origin opens when it serves the ended log from its cache.
- **Failed attempt:** The demand for the next log counted as a failback. In a soak of 685 calls, three then succeeded wrongly: the displaced viewer had left, and another had started that log.
- **Second failed attempt:** A relay kept a takeover for 4.55 s although another viewer left later. A viewer of 0.3 takes a move for a takeover and subscribes again, so that failed a healthy publisher (`TestViewerThatContinuesAfterADisplacementDoesNotFailThePublisher`).
- **Tests:** `TestFailbackRevokesTheErrorOfARetainedLog`, `TestNextOriginDoesNotHideATakeover`, `TestNextLogOfAnotherViewerDoesNotHideATakeover`.
- **Cost:** One more subscription at a failback. At an origin of 0.4 the false error remains.
- **Still open:** A relay reports a takeover only when its last viewer leaves. So `Shutdown` succeeds if any viewer, or a dead route, still reads the log at its end (`TestViewerThatHasNotFollowedATakeoverDoesNotHideIt`).
  It also fails if the viewers return only after the acknowledgement.
