# A publisher that finished just after its relay's restart lost its last lines for distant viewers

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** `publish` had one address, a near viewer and a distant one. Its input ended up to 1.65 s after the restart. It exited with 0, and the distant viewer lacked up to 84 lines, usually without a warning.
- **Cause:** The near viewer's subscription let `publish` read on and finish. A closing client waited for subscribers after a move, but not after a reconnection, so the new publication ended before the distant viewer had subscribed.
- **Fix:** With a subscribed track, `Close` and `Shutdown` keep the broadcasts until 3 s after a reconnection, the time in which a start reaches every relay. The wait ends at a GOAWAY, or 1 s before the context's deadline, so that the relay can still acknowledge the frames. `publish` sets such a deadline after a signal.
- **Test:** `TestInputThatEndsJustAfterARestartOfTheOriginReachesADistantViewer`, with `TestPublishSucceedsIfItIsInterruptedJustAfterARestartOfTheOrigin` as a control.
- **Cost:** Such a close takes up to 3 s longer. `Shutdown` fails if its context is cancelled meanwhile.
- **Still open** if the viewer needs longer, as when the restarted relay's link forms late. The publisher has one subscription for all viewers, and cannot tell who is missing. `TestInputThatEndsBeforeARestartedOriginHasItsLinkReachesADistantViewer` is expected to fail. `Unpublish` does not wait.
