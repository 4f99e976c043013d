# A rollout did not name a timeout that preceded the start of its command

- **Found** by repeating `TestDeployCommandIsKilledAtItsTimeout`, which failed in 1 of 81 runs.
- **How it showed:** The error was "context deadline exceeded" instead of "timeout after 10ms".
- **Cause:** Only the wait for the process translated the context's error. Its start also fails once the timeout has expired.
- **Fix:** The context has the timeout as its cause, and both report that.
- **Test:** `TestTimeoutThatPrecedesTheStartOfACommandIsNamed`.
