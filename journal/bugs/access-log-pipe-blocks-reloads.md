# A named pipe as access log blocked all reloads

- **Found by** a model tester of the operator's tools.
- **How it showed:** After the pipe's reader had exited, SIGHUP applied no revocation and logged nothing.
- **Cause:** Opening a pipe for writing waits for a reader.
- **Fix:** It is opened without blocking, so the reload or the start fails with an error.
- **Test:** `TestNamedPipeWithoutAReaderIsAnErrorAtOnce`
