# Two blocked `Watch` handlers stopped a client's other calls

- **Found by** a model tester of the clients at their limits.
- **How it showed:** Its `Subscribe` got no frames, and a third `Watch` ended live names. Version 0.4 has it too.
- **Cause:** Each stream may hold 8 MiB unread, and the connection had 16 MiB.
- **Fix:** The connection has 256 MiB, which is 30 such handlers. A window for all 1,024 would leave a slow viewer of another implementation's groups without a bound, and reading ahead into a buffer would lose the relay's merging of changes.
- **Test:** `TestBlockedWatchHandlersDelayNoOtherWatch`
