# A standby's reused IDs left names stale or missing for good

- **Found by** a model tester, on real processes.
- **How it showed:** After a rolling restart, a failover left 80 to 189 of 2,000 live names missing, and 21 to 51 ended ones announced. After a partition of 23 s, 41 to 124 ended names returned and stayed.
- **Cause:** A moving standby got an ID just above its previous one, which was checked only against the table. The origin thus reused IDs of its previous process, and its own after 15 s.
  It sent them without names, because the peer's known ID described the previous process. The receiver resolved them to the old names, linked one publication to the members of two processes, and kept links across a snapshot.
- **Fix:** The origin [takes IDs that none of its processes has used](../publication-ids.md). The receiver links a member only by a claim with a name, and asks again wherever a reuse is possible.
- **Test:** `TestMovesAndRestartsReuseNoIDAndKeepAllRanks`, `TestReservedIDsNeverRepeatInBoundedMemory`, `TestIDThatTheNextProcessReusesGetsItsNewName`, `TestIDThatIsReusedDuringAPartitionGetsItsNewName`, `TestNameOfAnIDInTwoLiveSetsIsNotGuessed`.
- **Cost:** After 15 s without a stamp, an origin's names cross a link again in full. A standby that has moved can have no start time in a snapshot of events.
