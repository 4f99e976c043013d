# A MoQT publisher's move loses a lagging subgroup without an error

**Found by** a model tester, with real relays: unused group IDs and two moves, or a lag above one group. The seeded test found the last two causes.

| Cause | Fix |
| --- | --- |
| An old origin's assumption about unused IDs counted as a sign of life, so the next log waited for 5 s. | Only input of the publisher counts. |
| A second move asked only for what the log with the viewer's last object lacked. Its answer then erased the losses of the log in between. | A cursor takes over from all earlier logs. |
| Ends that an origin had assumed while its publisher was silent were trusted. | [They are requested again](../moqt-moves.md#which-groups-a-move-requests). |
| Without a fill, an object that reopened a log's first group got an index that no reader could reach. | It gets index 0. |
| Without a fill, an assumed end hid a gap, even the publisher's stated largest object. | The gap is reported. |

The tester's five batches have no silent loss among 372 viewers. Two of them had one for 26 of 160 viewers before. A Go viewer needs the new package.

**Tests.** internal/relay/moqt_repeated_move_test.go, `TestMovesOfAnIrregularMoQTTrackLoseNoObjectSilently`, `TestLaggingObjectReopensTheFirstGroupOfAMoQTLogWithoutAFill`
and `TestLaggingObjectOfAMoQTGroupWhoseEndIsAssumedIsReportedWithoutAFill`.
