# A slow uplink lost small groups that the publisher had

- **Found by** a model tester that wrote none of the code.
- **How it showed:** 1,000 groups a second over half their bandwidth lost 2,000 to 2,900 of 12,000.
- **Cause:** Sending the newest group first left more than 1,024 gaps, and the excess counted as lost.
- **Fix:** From 256 gaps a reader takes the oldest group first.
- **Test:** `TestSlowUplinkLosesNoneOfManySmallGroups`.
- **Cost:** On such a link, fewer of the newest groups overtake the backlog.
