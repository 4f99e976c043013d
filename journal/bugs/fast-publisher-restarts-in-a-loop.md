# A publisher with many large frames restarted all its names in a loop

- **Found by** a model tester, with 3 tracks of 30 MB frames, 30 of 3 MB or 300 of 300 kB at a relay with 512 MiB.
- **How it showed:** All names restarted 43 times in 46 s, and no frame arrived.
- **Cause:** The frames of all tracks are interleaved, so together they exceeded the limit of held bytes. The relay closed the session, and the client returned with the same frames.
- **Fix:** The relay [interrupts single subscriptions](../shedding.md) to a publisher of the Go package or of moq-lite. It closes the session only if other memory is the larger part, such as streams that it has not requested.
- **Test:** `TestLargeFramesWaitForMemoryAndSpareAnotherTenant`.
- **Cost:** An interrupted track pauses for 1 s, and its incomplete frame is sent again. A plain publisher loses that group. A MoQT publisher is still closed.
