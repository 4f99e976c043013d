# One viewer's start group ended other viewers' subscriptions

- **Found by** an independent model tester of the clients.
- **How it showed:** A track had completed and was started again. A client asked an edge relay for group 0, and a viewer that joined 30 ms later got two old frames and nil, for 30 of 30 tracks.
- **Cause:** The origin served that request from the production that it retained, and the edge relay shared the subscription with all viewers.
- **Fix:** The answer says that the production is a retained one. A relay then moves the subscribers that asked for its groups to a track of their own, and subscribes again for the others.
- **Test:** `TestRequestForAnEarlierProductionDoesNotEndOtherSubscriptions`.
- **Cost:** Such a request, and the resumption of a completed track at a new relay, takes one more round trip per link.
