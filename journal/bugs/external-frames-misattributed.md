# Frames of two publishers arrived under one ID through an external relay

- **Found by** an independent model tester of the connectors, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** After a second publisher had started a name at a transit `moq-relay`, a viewer got one track from each, for 6 or 7 of 10 names.
- **Cause:** `moq-relay` serves a new subscription from its best route, and keeps open ones, the proof track too, on their publisher (`request_broadcast` in `moq-net` 0.3.18). It announces no change.
- **Fix:** Each subscription on an external link is confirmed by a query of the current route, when it is sent and at its first group. A relay also refuses an external relay's subscription while it has yet to tell that relay of a takeover; that race has no test.
- **Test:** `TestFramesOfAnExternalRelaysNextPublisherDoNotPassAsThePreviousOnes`.
- **Cost:** One round trip of the link before a track's first frame. Viewers behind the external relay see a restart when it changes its publisher.
