# `RoutingTableNearlyFull` fired at 30% of the limit

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** 300 short-lived names with `max-broadcasts = 1000` kept the expression true.
- **Cause:** The rule counted ended publications, and the limit does not.
- **Fix:** The rule subtracts them.
- **Test:** `promtool test rules deploy/alerts_test.yml`.
- **Cost:** None.
