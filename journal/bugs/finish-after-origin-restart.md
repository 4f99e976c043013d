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

### `Shutdown` fails if a successor starts during the wait (open)

- **How it showed:** A successor started 0.5 s after the call. `Shutdown` returned `ErrFramesMissing` after 1.9 s instead of nil after 0.02 s, in 4 of 4 runs.
- **Cause,** from reading the code: Producers keep writing during the wait, and the takeover leaves those frames undelivered.
- **Test:** `TestShutdownAfterAReconnectionSucceedsIfASuccessorFollows` is expected to fail. A fix must stop the Producers but keep their tracks available, which was not attempted.

### A fault during the wait causes a false error and a late end (open)

- **How it showed:** The relay was killed 1 s after the viewer had the last line, or the publisher's link was cut after 2 s. `publish` exited with 1 in 8 of 8 runs. With the cut, the name ended 6.3 to 6.5 s after the last line, which exceeds the 5 s if they count from the call of `Shutdown`.
- **Cause,** from reading the code: The acknowledgement is requested only after the wait, and the lease is renewed during it.
- **Tests:** `TestPublishSucceedsIfItsRestartedRelayCrashesAfterTheLastLine` and `TestShutdownAfterAReconnectionEndsItsNameInTimeDespiteACut` are expected to fail. No fix was attempted. The wait stays, because the silent loss was worse.
- **Open, from ending a failed broadcast early:** `Publish` leaves the name in `failedNames`, so a publication that follows within those 3 s does not wait either. An independent model tester of that change showed it in 3 of 3 runs; the viewer logged the loss, and `Shutdown` failed. It has no test.
