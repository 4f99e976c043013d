# A publisher that finished just after its relay's restart lost its last lines for distant viewers

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** `publish` had one address, a near viewer and a distant one. Its input ended up to 1.65 s after the restart. It exited with 0, and the distant viewer lacked up to 84 lines, usually without a warning.
- **Cause:** The near viewer's subscription let `publish` read on and finish. A closing client waited for subscribers after a move, but not after a reconnection, so the new publication ended before the distant viewer had subscribed.
- **Fix:** With a subscribed track, `Close` and `Shutdown` keep the broadcasts until 3 s after a reconnection, the time in which a start reaches every relay. The wait ends at a GOAWAY, or 1 s before the context's deadline, so that the relay can still acknowledge the frames. `publish` sets such a deadline after a signal.
- **Test:** `TestInputThatEndsJustAfterARestartOfTheOriginReachesADistantViewer`, with `TestPublishSucceedsIfItIsInterruptedJustAfterARestartOfTheOrigin` as a control.
- **Cost:** Such a close takes up to 3 s longer. `Shutdown` fails if its context is cancelled meanwhile.
- **Still open** if the viewer needs longer, as when the restarted relay's link forms late. The publisher has one subscription for all viewers, and cannot tell who is missing. `TestInputThatEndsBeforeARestartedOriginHasItsLinkReachesADistantViewer` is expected to fail. `Unpublish` does not wait.

## Regressions of the fix

An independent model tester of the fix found three. Each needs a `Close` or `Shutdown` within 3 s after a reconnection.

### `Close` made the viewers' `Subscribe` fail (fixed)

- **How it showed:** A Producer returned the result of its own client's `Subscribe`, and that client had a second subscribed broadcast. After `Close`, the viewer's `Subscribe` returned a stream reset and missed the successor, in 5 of 5 runs. Without the second broadcast, it logged a loss.
- **Cause:** `Close` cancels the client before the wait, so the Producer failed at once. Its error reaches the viewers unless the broadcast ends within 0.5 s.
- **Fix:** The wait now ends each broadcast whose Producer has failed since the reconnection, and keeps the others. Cancelling the client later would not cover a Producer that its application stops just before `Close`.
- **Test:** `TestProducerThatFailsAtACloseAfterAReconnectionDoesNotFailSubscribe`.
- **Cost:** The other tracks of such a broadcast do not wait for distant viewers, as before the first fix.
