# A list of a million routes fails with 503 (open)

- **Found by** an independent model tester of the operator's tools.
- **How it shows:** `routes --limit 1000000 --timeout 60s` failed twice on a million names. A list of 200,000 took 3.4 s.
- **Cause:** The admin server's `sourceTimeout` of 5 s covers the whole paced scan.
- **Not fixed, and no fix was tried.** The timeout should apply to each query of the core instead.
- **Test:** `TestRouteListOfTheMaximumLimitDoesNotTimeOut`, an expected failure with a stub of the relay.
