# A drain cut the last frames of a completed track

- **Found by** an independent model tester of frame delivery.
- **How it showed:** A relay got SIGTERM while a backlog crossed a slow link. 56 to 144 of 200 frames arrived, with no error, and `subscribe` did not exit.
- **Cause:** A drain does not wait for ending tracks, a client closes its previous session after 3 s, and a relay drops a working upstream when the route is withdrawn.
- **Fix:** The track [resumes towards the origin](route-fails-before-departure.md) of the ended publication. A notice of the completion goes ahead of the backlog, so relays keep a working upstream
  without a route, and a viewer that cannot get the rest fails. A client keeps its previous session while that delivers. A draining origin without publishers waits for the acknowledgements, within its time limit.
- **Failed attempt:** Only making the drain wait gave 69 to 74 of 200 frames instead of 56. A first version of the notice failed 20 of 180 viewers that had every frame when the origin was killed; a track with every sequence number now needs no report.
- **Test:** `TestLastFramesOnASlowLinkSurviveTheExitOfARelay`, `TestDrainingOriginDeliversItsBacklogOrFailsTheViewer`, `TestLastFramesInATransitRelaySurviveTheDrainOfTheOrigin`.
- **Cost:** One more message per subscription. Such an origin's drain can take its whole time.
