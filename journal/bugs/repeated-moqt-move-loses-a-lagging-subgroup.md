# Two moves of a MoQT publisher with sparse group IDs lose objects (open)

- **Found by** a model tester.
- **How it showed:** A publisher with HOP_ID, group IDs 0, 1000, ... and a subgroup that lags 250 ms lost its connection just after a group boundary, twice within 2 s. MoQT and Go viewers lacked the previous group's last objects, without an error in 6 of 9 runs.
- **In virtual time:** The previous sessions fall silent instead. After one move, the FETCH of group 0 is sent after 5 s, against 0.5 s with consecutive IDs. After a second move within that time, the last object of group 1000 is neither delivered nor fetched. Its subgroup is reset, but PUBLISH_DONE states TRACK_ENDED.
- **Cause:** Not confirmed. By reading, `cursor.requestMissedGroups` considers only the last log.
- **Fix:** None was tried.
- **Test:** `TestLaggingMoQTSubgroupOfSparseGroupsSurvivesTwoMoves`, expected to fail, and its control with consecutive IDs. Neither has a Go viewer.
