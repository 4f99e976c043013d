# A draining origin exited before its last frames had passed a relay of 0.3

- **Found** on real processes, in 2 of 3 runs.
- **How it showed:** A completed track had a backlog of 10 s on the origin's link to a transit relay of 0.3. `Shutdown` was nil, and the origin drained. The viewer lacked the last 1 to 6 of 250 frames, and got `ErrDeliveryUnknown` (10 of 10 runs).
- **Cause:** The drain waited while the log had a reader. That of an adapter leaves once the transport has taken the last record, before it has arrived.
- **Fix:** The moq-lite adapter states that it is still sending until a subscriber with a delivery report has closed its subscription. The drain waits for that too, for at most 15 s after the last record.
- **Test:** `TestDrainingOriginDeliversItsBacklogThroughThePreviousRelease`, in real time.
- **Second cause:** With that fix, the test still failed once in CI, and in 1 of 40 traced runs. There the drain polled between two steps of the event loop: the cursor had settled and left the readers, and the adapter took its result 14 µs later. A cursor now counts until its result is taken. The test then passed 240 of 240 runs, and `TestOriginIsSendingItsOnlyCopyBetweenTheLastRecordAndTheResult` polls at every step.
- **Not covered:** Plain subscribers. Waiting for them too was undone, because a model tester found that one cut-off viewer made a default drain take 14.9 s instead of 4.6 s.
