# Watchers that read nothing cost other clients their sessions

- **Found by** an independent model tester of access, by reading.
- **How it showed:** With 128 MiB, 60 sessions with 30 unread announce streams each made the relay close an idle session of another client.
- **Cause:** The estimate of a session's memory omitted the buffer of each blocked write, so no session counted as heavy, and the newest were closed. The writers of a closed session also kept their buffers while they waited for the relay's mutex.
- **Fix:** The estimate includes those buffers, and a writer drops its buffer after the write.
- **Test:** `TestWatchersThatDoNotReadCostNoViewerItsSession`.
- **Cost:** A session that is receiving four or more large tables at once counts as heavy while memory is short.
