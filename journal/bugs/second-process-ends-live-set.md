# A second process of a relay ended its broadcasts for good

- **Found by** independent model testers of the core and of the operator's tools.
- **How it showed:** After two processes with one name had overlapped for a second, all broadcasts of the survivor were missing, and every tool reported health.
- **Cause:** Each process took the other for its predecessor and flooded the final version of its live set. The owner ignored that version.
- **Fix:** A process ends no set that has a stamp from after its own start. One whose set is ended takes a new incarnation and new IDs. A neighbor passes the ends to a survivor of de8415a, which then mints new IDs. A draining process does not dial a link that its replacement has taken. A process is not offered the live set of a later one of its relay.
- **What did not work:** An old host of de8415a ends each new live set that it learns of. Neighbors of de8415a still offer it those, so an overlap restarts a name two or three times there. Neighbors that ignored the final version of an origin's newest set lost names for good, as the tester showed: a relay of de8415a applied it, and the owner never learned of it.
- **Test:** `TestProcessWhoseLiveSetWasEndedContinuesWithANewOne`, `TestOnlyTheLaterOfTwoProcessesIsOfferedTheSetOfTheOther`, `TestRunningProcessDoesNotEndTheBroadcastsOfALaterOne`, `TestBroadcastsReturnAfterASecondProcessHasEndedThem`, `TestDrainingProcessLeavesItsLinksToItsReplacement`.
- **Cost:** One restart of each name whose live set was ended.
