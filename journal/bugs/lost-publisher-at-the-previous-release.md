# `Subscribe` waits after the loss of a publisher at 0.3 (open)

- **Found by** a model tester's soaks, in 17 calls, and by one call in a rolling upgrade.
- **How it shows:** A publisher crashes, and its origin of 0.3 is paused while the lease expires. The viewers report `unverified`, and then wait for a restart instead of returning `ErrDeliveryUnknown`. Without the pause they return it.
- **Cause:** By its source, a relay of 0.3 that loses the session before it has expired the lease treats that as a departure. Its observer saw the end with the publication's ID. It then reports "publisher left" without "unconfirmed", and ends the open group with FIN.
- **Why it stays:** Those are the bytes of a publisher that has called `Close` during the same pause, whose viewers must wait for a restart.
- **Considered, not built:** an error for each such report that follows an end without an ID. It would also fail each orderly departure behind 0.3 during an outage of the viewer or its route, and after a takeover.
- **Test:** `TestSubscribeFailsIfThePreviousReleaseReportsALostPublisherAsDeparted`, an expected failure.

## The hang of the long soak was the harness's

That soak has no relay of 0.3. It imitates a crash by cutting a client's proxies and calling `Close`. The record shows a new session of that client 14 s later, without a flow at its own proxies, and just after a new client's flow to the same relay. So it has probably reached a reused port.
Its viewer then got the last frame and the end of the log, with the result `complete`, and rightly waited for a restart.
