# An obsolete hop list kept a name from the relay that it named

- **Found by** a model tester of mixed versions, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** After two link failures 11 s apart, a relay ended 100 live names and lacked them for good.
- **Cause:** A border never repeated an announcement after a change of chain. The relay that the old chain named took the route for its own reflection.
- **Fix:** [The announcement is repeated](../border-announcements.md) once the external relay has another route, or has ended the name. A relay without a route also verifies a hop list that names it.
- **Tests:** The two cases `obsolete hop list` of `TestRoutesThroughAnExternalRelayFollowTheMesh`, and `TestObsoleteHopListsOfALargeTableAreRepeatedOnceTheExternalRelayHasAnotherRoute`.
- **Still open:** The external relay's only route names another external relay, which links to it later (`TestObsoleteHopListOfTheOnlyRouteNamesNoExternalRelay`). A border cannot see that link, and to repeat each only route would restart it for the external relay's subscribers.
- **Cost:** A query, an Ended and an Active for each rerouted name. Subscriptions through that border move to the other route and back, at which a plain viewer at `moq-relay` [can skip a group](repeated-announcement-skips-a-group.md). A viewer behind it lost none.
