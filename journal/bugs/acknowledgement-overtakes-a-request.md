# An origin acknowledged a trimmed ordered log while a request was in flight

- **Found by** the media simulation's check of writers' results, with small caches.
- **How it showed:** The writer's result was complete, and a viewer lost frames that the origin had evicted. In seed 425424 its first request arrived 80 ms after the acknowledgement. In seed 1100004982 a transit relay drained between two refetches.
- **Cause:** The origin took the lack of subscribers for proof that nobody needs the log. And a relay that left its route while it had nothing to request cancelled as if its viewers had finished.
- **Fix:** An origin that cannot pin an ordered log keeps the publisher for 1 s after the offer, and one that can keeps the pin as long. A relay whose viewers still read an ended log cancels its old route as an interruption.
- **Tests:** `TestRequestThatFollowsTheAcknowledgementOfAFullOriginLosesNothing`, `TestRerouteBetweenTwoRefetchesKeepsThePublisher`.
- **A third case,** in 1 of 25,000 schedules: the writer had evicted an object that was still in flight, so its offer lacked it, and the origin acknowledged the rest. The origin now waits for what its readers have requested (`TestOriginAwaitsAnObjectInFlightThatTheOfferLacks`).
- **Cost:** `Shutdown` of such a log takes at least 1 s, and up to 15 s after such a reroute.
- **Limit:** A first request that takes over 1 s can still come too late. Until it arrives, the origin has the same input as without that viewer.
