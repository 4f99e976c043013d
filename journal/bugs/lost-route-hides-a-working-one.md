# A border's lost route hid a working one from moq-relay

- **Found by** a model tester of mixed versions, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** One crash or cut ended all names for 1 to 2 s: with two borders behind one gateway, in a ring with two adjacent external relays, and in a ring with three.
- **Cause:** A border announced a lost route until its lease expired. Two such borders saw only each other. In the first ring a third withheld its route for the lost one. In the second the border kept a claim behind the failed link, and did not count it as lost.
- **Fix:** [A lost route is withdrawn once the external relay has another](../border-announcements.md). A border withholds its route only while it can verify the better one.
- **Tests:** `TestRoutesThroughAnExternalRelayFollowTheMesh`, `TestRerouteBeforeAnExternalRelayEndsNothingForItsSubscribers`, and the family `external-detours`.
