# The crash of a WebSocket publisher failed its viewers

- **Found by** an independent model tester of the clients.
- **How it showed:** After a Node publisher was killed, `subscribe` exited with `ErrFramesMissing` in 5 of 6 runs, and so missed the restart.
- **Cause:** The session's error wrapped `io.EOF`, which readers of its streams took for FIN. With that fixed, a session that closed just before its broadcast ended still reset its subscriptions without a report.
- **Fix:** The error wraps no `io.EOF`. A track whose source has failed ends with a report if its publisher has left within 0.5 s.
- **Test:** `TestEndOfTheConnectionIsNoEndOfAStream`, `TestOpenGroupOfAPublisherThatHasLeftCrossesASlowLink`.
- **Cost:** None measured.
