# `Shutdown` succeeded although a drain had lost frames above the client's cache

- **Found by** a model tester, with 12 tracks of 32 MiB frames, which exceed the Go client's 256 MiB.
- **How it showed:** The origin drained, viewers got `ErrFramesMissing`, and `Shutdown` returned nil.
- **Cause:** The writer counted a request for an evicted object as a loss only if no origin had taken that object. The draining origin had taken it, but not passed it on when the next origin asked.
- **Fix:** For the retention after a move or a reconnection, a request for anything that a limit has evicted from an unordered log counts too. Ordered logs already had such a rule.
- **Failed attempt:** Counting those requests at any time let a viewer that joins a trimmed group fail the publisher (`TestViewerThatJoinsATrimmedGroupIsToldOfTheLoss`).
- **Test:** `TestWriterFailsIfItsNextOriginRequestsWhatALimitHasEvicted`.
- **Cost:** Such a viewer does fail the publisher in the 15 s after a move.
- **Still open:** The frames are lost. A relay gives a range up when its new upstream lacks it, even if the previous one is still delivering it.
