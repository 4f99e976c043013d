# A draining relay dropped the starts of a publisher that stayed

- **Found by** an independent model tester of the operator's tools.
- **How it showed:** A name published 0.25 s after SIGTERM started after 3.3 s, at the restarted relay. de8415a took 0.14 s.
- **Cause:** The [shorter drain](drain-restart-gap.md) leaves the trees after 150 ms, and the same flag refused publications and their claims.
- **Fix:** The relay accepts and exports publications until the clients' time has ended.
- **Test:** `TestPublisherThatStaysCanStartANameDuringTheClientsTimeOfADrain`.
- **Cost:** None measured.
