# `Shutdown` fails for the subscription of a crashed relay

- **Found by** a model tester of the clients at their limits. It is open, and version 0.4 did not fail.
- **How it shows:** A viewer of a 24 Mbit/s track fails over from its crashed relay and gets every frame. A `Shutdown` 7 s later waits for 16 s and returns `ErrDeliveryUnknown`. `publish` exits with 1 even if its input ends a minute later.
- **Cause:** The origin keeps the subscription of a suspended link for 30 s. Once the track exceeds its cache, that subscriber needs records that have been evicted.
- **Considered, not built:** to end such subscriptions after a lease. If the relay is only cut off, its viewers then lose frames while `Shutdown` succeeds, which is the worse error. The origin has the same input in both cases, since a subscription does not name its viewers.
- **Test:** `TestShutdownSucceedsAfterAViewerHasLeftItsCrashedRelay` is an expected failure.
