# Urgent output waited for a round of media

- **Found by** a model reviewer, by reading.
- **How it showed:** An end, a stamp or a ping that the core or the clients' loop had queued left only after the media handler of the same iteration, which takes up to 25 ms of CPU time. In virtual time an announcement crossed a path of 1 ms in 26 ms.
- **Cause:** The event loop sent once, after all handlers.
- **Fix:** It also sends between an urgent handler and any other that is due.
- **Test:** `TestUrgentOutputLeavesBeforeALaterHandlerRuns`.
- **Cost:** In an iteration that runs both kinds, one more system call, and an acknowledgement may leave without the frames that follow it.
