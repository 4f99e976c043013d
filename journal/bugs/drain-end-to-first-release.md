# A draining origin passes no end to the first release after its withdrawal (open)

- **Found by** an independent model tester of the operator's tools.
- **How it shows:** A name that ends in the last second of a default drain stays there for up to 2.8 s, and its standby starts after up to 3.0 s. Current neighbors take 0.2 s.
- **Cause (by reading):** `withdrawAll` has sent a plain withdrawal, after which no departure is exported on a link without leases.
- **Not fixed, and no fix was tried.** The end is still within 5 s.
- **Test:** `TestDrainingOriginPassesAnEndToTheFirstRelease`, an expected failure.
