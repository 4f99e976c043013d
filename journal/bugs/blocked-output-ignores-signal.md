# `subscribe` ignored SIGTERM while its output was blocked

- **Found by** an independent model tester of the clients.
- **How it showed:** The command still ran 3 s after the signal.
- **Cause:** It waited for its handler, which was blocked in a write.
- **Fix:** `subscribe` and `watch` return 0.5 s after a signal in any case.
- **Test:** `TestSignalEndsACommandWhoseOutputIsBlocked`.
- **Cost:** None measured.
