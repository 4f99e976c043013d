# Lists of routes got publishers closed

- **Found by** a model tester of the operator's tools.
- **How it showed:** Four calls of `routes --limit 1000000` on 200,000 names ended 7,000 of them, at a relay with three times the memory of the manual.
- **Cause:** Each response was built whole, twice: as values and as JSON. The memory guard then closed clients.
- **Fix:** Routes are looked up and written in batches. A list that fails midway aborts its connection.
- **Test:** `TestRouteListIsSentDuringItsScanAndFailsWithIt`
