# The adaptive window ended names at a relay of 0556bc2

- **Found by** an independent model tester of the fixes.
- **How it showed:** After a gateway was killed, an edge of that release had 1,164 to 28,359 false ends of 40,000 names over a lossy link (de8415a: 0).
- **Cause:** Wherever leases depended on proofs, the window started small after each stall, also between idle relays.
- **Fix:** Towards that release the window adapts only while the sender is overloaded. The case then passed 2 of 2 runs, and `production` with 600 mixed relays 1 of 1.
- **Test:** `TestIdleRelaySendsATableToTheFirstReleaseWithoutASlowStart`.
- **Cost:** A starved relay of that release beside an idle sender gets the window of de8415a. The mixed mesh on 22 cores was not measured again.
