# The move of a MoQT publisher loses, repeats or renumbers objects (open)

- **Found by** a model tester.
- **How it shows:** With a lagging subgroup, objects are lost without an error, and as many arrive twice. With PUBLISH, or without a fill, the open group loses objects, or the name restarts. After an outage, its groups are never requested.
- **Cause:** Logs are spliced by index, which for MoQT is the order of arrival at each origin. The new origin asks only for the newest group.
- **No fix was built.** The cursor would have to pass the overlap, and each kind of viewer would have to compare object IDs. Requesting the outage's groups from the new log would report a false loss in a drain,
  where the previous log supplies them and the publisher may serve no FETCH.
- **Test:** `TestMoQTPublisherWithALaggingSubgroupMovesWithoutALoss`, `TestMoQTPublisherThatUsesPublishMovesWithinAGroup`, `TestMoQTPublisherThatRefusesTheFillMovesWithoutARestart` and `TestMoQTPublisherIsAskedForTheGroupsOfItsOutage` are expected failures.
