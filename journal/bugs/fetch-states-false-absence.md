# FETCH stated that existing objects do not exist

- **Found by** a model tester.
- **How it showed:** Six ways, each with its cause below.
- **Cause:** 
  1. An assumed gap between groups counted as the publisher's statement.
  2. Only positions in the log were tracked, so the IDs of a reset subgroup were an unmarked gap.
  3. A moq-lite FETCH ignored that the origin lacked the start of a MoQT group, and renumbered the rest.
  4. A MoQT FETCH first asked for an unbounded range, which an origin cuts to 64 groups.
  5. The log after the move of a moq-lite publisher was not partial, so no earlier group was requested.
  6. A FETCH of the first group of a track without groups had no timer.
- **Fix:** The first two are unknown ranges, and the third is a reset. The fourth states its end at once, the fifth log is partial, and the sixth is not found after 2 s.
- **Test:** `TestMoQTInputAfterTheAssumedEndOfItsGroup`, `TestResetOfAMoQTSubgroupLeavesTheOthersCompleteAndItsIDsUnknown`, `TestLiteFetchOfAMoQTGroupWithoutItsStartIsReset`, `TestMoQTFetchReachesDistantGroupsOfALitePublisher`, `TestMoveOfAPublisherContinuesItsSubscriptions`, `TestFetchFromATrackWithoutGroupsIsAnswered`. The first had expected the false statement.
- **Cost:** The response for a publisher with sparse group IDs has an unknown range between its live groups.
