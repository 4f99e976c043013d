# MoQT answers misstate the newest group, and a completed track serves no earlier one

**Found by** model testers: the rests of `reports` 6 and `protocols` 9, and `fetch-completed-track`.

| Showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| A FETCH stated that the IDs of a lagging subgroup do not exist | It ends at the head, so the newest group counted as covered | Each gap of that group is an unknown range. That includes a gap that the publisher never fills. | `TestFetchOfAnOpenMoQTGroupMarksTheIDsOfALaggingSubgroup` |
| It stated the same after the reset of a fill (found by reading) | A reset ended the fill like a FIN | The group is abandoned, as after the reset of a subgroup | `TestMoQTGroupWhoseFillIsResetIsIncomplete` |
| Without a fill, object 0 was the largest | The log's header had only the publisher's group | `PreviousHead` has the ID. A new field would need every relay of the route, while 0.4 passes this one on and ignores it in unverified logs. | `TestFirstMoQTViewerLearnsTheLargestObjectWithoutAFill` |
| Earlier groups of a completed track were unknown | The writer and its backfill stopped at the end of the log | Both continue for the groups before the log, until the name ends | `TestFetchFromACompletedMoQTTrackReachesThePublisher` |

`TestMoQTJoinsAndFetchesReachThePublisher` expected the unmarked gaps of an open group, and now expects the marks.
