# The request for fewest hops did not cross an external relay

- **Found by** a model tester of mixed versions, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** Relays 5 to 7 links from a publisher never announced its name, because the cheapest path to the border had 13 links.
- **Cause:** The request travels in distances, which a border discarded.
- **Fix:** The border passes it to the responder in the name of a track. It also makes the request itself if the limit falls between external relays.
- **Tests:** The two cases `hop limit` of `TestRoutesThroughAnExternalRelayFollowTheMesh`.
- **Cost:** One refused subscription per origin and responder every 5 s, while the request holds.
