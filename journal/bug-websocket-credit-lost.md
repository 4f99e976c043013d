# A JavaScript WebSocket subscriber stalls after many cancellations (open)

- **Found by** a model developer, with the real library.
- **How it showed:** A subscriber of 5 MB/s stalls after about 70 unsubscriptions, and is closed 30 s later.
- **Cause:** `@moq/qmux` ignores data and resets for a stream that it has cancelled, and returns no credit for them.
- **Fix:** None was tried in code. The relay could only exceed the client's stated limit by a guess, for which any conforming client must close the session.
- **Test:** Expected to fail: `TestClientThatCancelsGroupsKeepsItsSession`. Its client is a scripted model of the real one.
- **Cost:** None.
