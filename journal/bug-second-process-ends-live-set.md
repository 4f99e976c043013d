# A second process of a relay ended its broadcasts for good

- **Found by** independent model testers of the core and of the operator's tools.
- **How it showed:** After two processes with one name had overlapped for a second, all broadcasts of the survivor were missing, and every tool reported health.
- **Cause:** Each process took the other for its predecessor and flooded the final version of its live set. The owner ignored that version.
- **Fix:** A process ends no set that has a stamp from after its own start. One whose set is ended takes a new incarnation and new IDs. A neighbor passes the ends to a survivor of de8415a, which then mints new IDs, and ignores a final version of an origin's newest set. A draining process does not dial a link that its replacement has taken.
- **What did not work:** If the old host and its neighbors all run de8415a, the old host ends each new live set until it stops dialing. An overlap then restarts a name two or three times.
- **Test:** `TestProcessWhoseLiveSetWasEndedContinuesWithANewOne`, `TestRunningProcessDoesNotEndTheBroadcastsOfALaterOne`, `TestBroadcastsReturnAfterASecondProcessHasEndedThem`, `TestDrainingProcessLeavesItsLinksToItsReplacement`.
- **Cost:** One restart of each name whose live set was ended.
