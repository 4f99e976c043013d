# `Shutdown` fails if a name ends at the start of a drain, soon after a reroute (open)

- **Found by** an independent model tester of recorded histories, as a lead.
- **How it showed:** A gateway drained, the origin 3 s later, and the name ended within 0.1 s of that. `Shutdown` returned `ErrDeliveryUnknown` after 15 s although the viewer had every frame, in 10 of 10 runs in virtual time. From 0.2 s on, the publisher had moved and succeeded.
- **Cause:** A change of route cancels the old subscription as an interruption. A draining origin waits 5 s for such a subscriber, and exits after 1.5 s.
- **Considered, not built:** Another subscription could end that wait, but it may be another viewer's. The publisher would then succeed while an interrupted viewer loses frames, which is worse.
- **Test:** `TestDrainingOriginDoesNotWaitForAViewerThatHasChangedItsRoute`, an expected failure.
