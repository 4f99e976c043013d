# A reset subgroup reset the complete subgroups of its group

- **Found by** a model tester.
- **How it showed:** A publisher finished its base layer and reset another. Viewers got a reset on both.
- **Cause:** A FIN travels with the group's next object, and the record of an abandoned group reset all open streams.
- **Fix:** That record's code has a bit for each pending FIN. Relays of 0.4 ignore the code of such a record, and set bit 0 in any that they write, which the mask leaves clear.
- **Test:** `TestResetOfAMoQTSubgroupLeavesTheOthersCompleteAndItsIDsUnknown`.
- **Cost:** It needs an upgraded origin and edge, and covers the subgroup IDs below 60.
