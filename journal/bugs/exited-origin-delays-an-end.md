# A drained origin delayed the end of a moved broadcast

- **Found by** a model tester, as a regression against version 0.4.
- **How it showed:** A publisher left a draining relay, and called `Shutdown` 3 to 4.2 s later. All 24 ends came 1.0 to 2.2 s late, and as timeouts.
- **Cause:** The Go package keeps its previous session for 3 s, so the draining relay heard it after the move. At the end, relays continued the broadcast with that publication, although its origin had exited, until its lease expired.
- **Fix:** It continues nothing once its origin has the drain flag and has lost its path or stopped its stamps, or has a new process. A draining relay that still runs does continue it, since the publisher may have abandoned its move.
- **Test:** `TestExitedOriginDoesNotDelayTheEndOfAMovedBroadcast`, `TestDrainingOriginContinuesABroadcastWhoseMoveIsAbandoned`.
- **An end just before the exit:** A model tester then found ends that were 3.2 s late, for 1 or 2 of 100 names. The rule ran only at the end, but an exit shows up to 0.55 s later, and can discard the end that the client has sent on its previous session. A relay now repeats the check at each tick until the draining origin has heard the publisher after that end. `TestOriginThatExitsAtTheEndOfAMovedBroadcastDoesNotDelayIt` shows it, and `TestPublisherThatHasAbandonedAMoveKeepsItsLeaseAfterTheExitOfItsOrigin` is its control. On processes that end 400 names around the exit, 10 of 10 runs had ends of 3.2 to 3.5 s before, and none had one over 0.5 s after.
- **Limit:** An origin that crashes in those 3 s and stays down looks like one behind a failed link. The end then still comes with the lease, within 5 s.
