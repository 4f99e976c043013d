# `Shutdown` failed for the subscription of a crashed relay (fixed in part)

- **Found by** a model tester of the clients at their limits. Version 0.4 did not fail.
- **How it showed:** A viewer of a 24 Mbit/s track failed over from its crashed relay and got every frame. A `Shutdown` 7 s later waited for 16 s and returned `ErrDeliveryUnknown`.
- **Cause:** The origin keeps the subscription of a suspended link for 30 s. It had evicted a part of the track, so it kept the publisher for that subscriber.
- **Fix:** Once a subscriber has stalled for 5 s, the origin fetches the evicted part again, pins the whole log and acknowledges. That is also right if the relay is only cut off: it gets all that the publisher had.
- **Considered, not built:** to end such subscriptions after a lease, or to refetch nothing for them. If the relay is only cut off, its viewers then lose frames while `Shutdown` succeeds, which is the worse error.
- **Tests:** `TestShutdownSucceedsAfterAViewerHasLeftItsCrashedRelay`, `TestOriginRestoresATrimmedLogForAStalledSubscriber`, and the control `TestPublisherFailsIfATrimmedLogOfAStalledSubscriberCannotBePinned`.
- **Cost:** Only beside a stalled subscriber, the publisher sends the evicted part twice, and the log takes up to a quarter of the cache.
- **Still open:** An ordered track whose start has expired. A viewer behind a relay that is only cut off may need frames that no node has, and the origin has the same input as after a crash, since a subscription does not name its viewers.
  `TestOrderedLogIsConfirmedLongAfterAViewerHasLeftItsCrashedRelay` is an expected failure.

`Shutdown` after the fix, in virtual time, with a crash 20 s into the track:

| Seconds after the crash | 1 and 7 | 12 | 17 | 37 | 57 |
| --- | --- | --- | --- | --- | --- |
| Unordered, 24 Mbit/s | nil after 6 s | nil after 6 s | nil after 6 s | nil after 5 s | nil |
| Ordered, 2.4 Mbit/s | nil | Unknown | nil after 13 s | nil | nil |
| Ordered, 24 Mbit/s | Unknown | Unknown | nil after 28 s | Missing | Missing |
