# A draining origin exited before its last frames had passed a relay of 0.3

- **Found** on real processes, in 2 of 3 runs.
- **How it showed:** A completed track had a backlog of 10 s on the origin's link to a transit relay of 0.3. `Shutdown` was nil, and the origin drained. The viewer lacked the last 1 to 6 of 250 frames, and got `ErrDeliveryUnknown` (10 of 10 runs).
- **Cause:** The drain waited while the log had a reader. That of an adapter leaves once the transport has taken the last record, before it has arrived.
- **Fix:** The moq-lite adapter states that it is still sending until its groups are written and confirmed, or a subscriber with a report has closed its subscription. The drain waits for that too, for at most 15 s after the last record.
- **Test:** `TestDrainingOriginDeliversItsBacklogThroughThePreviousRelease`, in real time.
- **Not covered:** The MoQT adapter makes no such statement, and the drain does not wait for what `moq-relay` has yet to forward.
