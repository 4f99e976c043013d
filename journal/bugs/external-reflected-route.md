# moq-relay preferred a route that had returned from the mesh

- **Found by** an independent model tester of the clients, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** Two relays each had links to the same two transit `moq-relay`s. In 13 of 24 meshes the next hop changed every 0.85 s and frames were lost without an error. In 6 of 8, a transit relay's failure restarted the name.
- **Cause:** `moq-relay` ranks routes by cost before length, and one of moq-lite-04 costs a single link (`route_order` and `Cost::UNKNOWN` in `model/origin.rs` of `moq-net` 0.3.18).
  Each transit relay thus preferred the route through the other one and the mesh to its own.
- **Fix:** A route that may have come through an external relay is announced with the anonymous hop 0, which `moq-relay` ranks last. No mesh of 24 and of 6 then failed.
- **Tests:** `TestRoutesThatReturnFromTheMeshHideNoRouteOfAnExternalRelay` in `interop/moqrelay`, and `TestHopListForAnExternalRelayHasNoRepeatedID`.
- **Cost:** One byte per such announcement.
- **Still open** if the transit relays' own route is anonymous too: its publisher has no hop ID, or it has passed an external relay and the mesh before. moq-lite-04 has no third rank.
  Withholding the announcement from a relay that has another route was not tried. `TestRoutesThatReturnFromTheMeshHideNoAnonymousRoute` is expected to fail.
