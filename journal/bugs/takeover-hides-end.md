# A takeover hid the end of the replaced publication

- **Found by** an independent model tester of the fixes for last frames.
- **How it showed:** Names that were unpublished 0.4 to 1 s into their origin's drain lost 2 to 8 frames. After a crash of the viewer's relay, 20 of 24 names that had been published again lost up to 59.
  Behind a relay without delivery reports, `Subscribe` returned nil with 120 of 300 frames missing after a publisher's outage.
- **Cause:** `Subscribe` closed a subscription at the next start unless it had seen the publisher leave, and knew of a gap only within a stated production.
- **Fix:** The subscription stays, with its frames held, until the next one delivers. After a change of relays it is resumed. If its track has ended, or the next subscription starts at a later group of the same production, its frames go first.
  Without a production, a takeover that begins at a later group counts as a loss.
- **Test:** `TestFramesAfterATakeoverArePassedOnlyIfTheReplacedTrackHasEnded`, `TestNextRelayIsAskedForTheLastFramesOfAPublicationThatItHasReplaced`, `TestSubscribeFailsIfATakeoverWithoutProductionsSkipsGroups`.
- **Cost:** Both publications are sent for about a round trip. If an origin has failed and the Producer is called again, the next frames can wait for 2 s. A takeover by another implementation with higher group numbers turns a later completion into `ErrFramesMissing`.
