# A drain moves Go clients to an isolated relay, where they stay (open)

- **Found by** an independent model tester of the operator's tools.
- **How it shows:** The first fallback address was a relay whose only link was cut. Watched and published names ended 4 s after the drain, and did not return although the other addresses were ready.
- **Cause:** `moveSession` takes the first relay that accepts the session, and the client never leaves a working session. A relay tells its clients nothing of its state.
- **Not fixed, and no fix was tried.** An isolated relay is documented to accept clients, so a fix needs a new message. Cordon it, or use a load balancer that checks `/readyz`.
- **Test:** `TestDrainDoesNotLeaveAClientAtAnIsolatedRelay`, an expected failure.
