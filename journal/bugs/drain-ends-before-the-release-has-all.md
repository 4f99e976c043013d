# A draining origin exits before its last frames have passed a relay of 0.3 (open)

- **Found** on real processes, in 2 of 3 runs.
- **How it shows:** A completed track has a backlog of 10 s on the origin's link to a transit relay of 0.3. `Shutdown` is nil, and the origin drains. The viewer lacks the last 1 to 6 of 250 frames, and gets `ErrDeliveryUnknown` (10 of 10 runs).
- **Controls,** one run each: All frames arrive with a backlog of 4 s, with a transit relay of this version, or if the slow link follows the transit relay.
- **Likely cause:** The drain waits while a subscription has records to take. That of 0.3 ends once the transport has taken the last one, before it has arrived. No fix was tried.
- **Test:** `TestDrainingOriginDeliversItsBacklogThroughThePreviousRelease`, an expected failure in real time.
