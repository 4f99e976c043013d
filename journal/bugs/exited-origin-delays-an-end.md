# A drained origin delayed the end of a moved broadcast

- **Found by** a model tester, as a regression against version 0.4.
- **How it showed:** A publisher left a draining relay, and called `Shutdown` 3 to 4.2 s later. All 24 ends came 1.0 to 2.2 s late, and as timeouts.
- **Cause:** The Go package keeps its previous session for 3 s, so the draining relay heard it after the move. At the end, relays continued the broadcast with that publication, although its origin had exited, until its lease expired.
- **Fix:** It continues nothing once its origin has the drain flag and has lost its path or stopped its stamps, or has a new process. A draining relay that still runs does continue it, since the publisher may have abandoned its move.
- **Test:** `TestExitedOriginDoesNotDelayTheEndOfAMovedBroadcast`, `TestDrainingOriginContinuesABroadcastWhoseMoveIsAbandoned`.
- **Limit:** An origin that crashes in those 3 s and stays down looks like one behind a failed link. The end then still comes with the lease, within 5 s.
