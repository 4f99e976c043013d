# `RoutingTableNearlyFull` fired at 30% of the limit

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** 300 short-lived names with `max-broadcasts = 1000` kept the expression true, and so did 450 names with standbys.
- **Cause:** The rule counted ended publications and standbys, and the limit does not.
- **Fix:** The rule reads the free capacity that the table itself computes. Subtracting the ended publications, the first fix, missed the standbys.
- **Test:** `promtool test rules deploy/alerts_test.yml`, `TestFreeCapacityOmitsStandbys`.
- **Cost:** One more metric. At relays of earlier builds the rule still counts standbys, as their limit does.
