# A foreign name restarted when a transit moq-relay changed its route

- **Found by** an independent model tester of the connectors, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** 8 of 12 kills and all 8 returns of a relay before it ended the name for about 2.5 s.
- **Cause:** `moq-relay` continues an open group on the new route at the same frame index (`resume.rs` in `moq-net`), so the proof track stalled until its timeout of 2 s. A foreign lease is already 1.35 s older than its path makes it.
- **Fix:** After 0.9 s without a frame, further subscriptions wait beside the track, so one is answered as soon as the route has changed. Old leases are passed on four times a second. A link repeats at most 250 subscriptions a second, so the rest of a larger reroute still waits for the timeout.
- **Test:** `TestProofTrackThatStallsAtARerouteIsReplacedBeforeItsClaimIsWithdrawn`.
- **Cost:** Up to twice as many proof frames for foreign names.
