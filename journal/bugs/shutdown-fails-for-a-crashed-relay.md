# `Shutdown` fails for the subscription of a crashed relay (open)

- **Found by** a model tester of the clients at their limits. Version 0.4 did not fail.
- **How it shows:** A viewer of a 24 Mbit/s track fails over from its crashed relay and gets every frame. A `Shutdown` 7 s later waits for 16 s and returns `ErrDeliveryUnknown`. `publish` exits with 1 even if its input ends a minute later. An ordered track of 2.4 Mbit/s fails if it ends 12 s after the crash, but not after 7 or 17 s.
- **Cause:** The origin keeps the subscription of a suspended link for 30 s. Once the track exceeds its cache, that subscriber may need records that have been evicted.
- **Built and undone** (cae9cf91): Once a subscriber had stalled for 5 s, the origin fetched the evicted part again, pinned the whole log and acknowledged. `Shutdown` was then nil after 6 s on real processes, and a relay that was only cut off got every frame after its return. Ordered tracks with an expired start still failed.
  A model tester then cut the link for 13 s and drained the origin after the acknowledgement. The viewer had 326 to 379 of 400 frames, and `Shutdown` was nil in 3 of 3 runs, where it had failed correctly before. So the change extended [the false success of small logs](isolated-origin-acknowledges.md) to large ones, which is the worse error.
- **Considered, not built:** to end such subscriptions after a lease, or to refetch nothing for them. Both have that flaw too.
- **Why it stays:** The origin has the same input whether the silent relay's viewers have failed over or still wait behind it, since a subscription does not name its viewers. A fix needs that on each hop, as a new message.
- **Tests:** `TestShutdownSucceedsAfterAViewerHasLeftItsCrashedRelay` and `TestOrderedLogIsConfirmedLongAfterAViewerHasLeftItsCrashedRelay` are expected failures.
