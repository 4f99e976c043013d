# A route failure just before the publisher left lost the last frames silently

- **Found by** an independent model tester of the clients, and again by one of frame delivery.
- **How it showed:** A transit or edge relay was killed within about 2 s before the publisher left. Viewers missed the last frames, and `Subscribe` waited for the next publication.
- **Cause:** An ended publication has no route, its origin released the track, and a relay without a report from its source reported a clean end.
- **Fix:** The origin keeps the track for 10 s, and relays resume along the origin's tree. A Go client names the publication at its next relay. An end without a report is passed on as unconfirmed, and `Subscribe` fails unless a publication follows within 15 s.
- **Test:** `TestCompletionSurvivesARouteFailureAfterThePublisherHasLeft`, `TestDepartureDuringRandomRouteFailuresDeliversEveryFrame`, `TestLastFramesOnASlowLinkSurviveTheExitOfARelay`, `TestSubscribeFailsIfNoPublicationFollowsAnUnconfirmedEnd`.
- **Cost:** The memory of ended tracks for 10 s. If an origin restarts within a lease and its publisher takes over 15 s to return, `Subscribe` fails instead of waiting.
- **Limit:** If neither the completion nor the departure reaches the viewer's relay within the lease, the client [asks for them](departure-during-a-cut.md).
