# A takeover that needed a listing restarted its name in a loop

- **Found by** an independent model tester of the core. de8415a does not have it.
- **How it showed:** The newer of two publishers had a round trip of 680 ms, or 5% loss, and kept restarting other names. After its outage, or after a third publisher had left, its origin ended and started the older publication every 2 s.
- **Cause:** The takeover set a gate, so the newer publication needed a listing. It counted as silent meanwhile, so the older one started at once. The listing then began the next takeover.
- **Fix:** At its origin, a standby waits for an unconfirmed publication whose session has input, as for any newer one that lacks evidence.
- **Result:** Seven of nine runs had 6 to 13 restarts in 25 s. None of nine has more than one per change of publisher.
- **Still open:** Other relays see only a silent publisher, and can restart the name once too often. A listing that outlasts the wait of 2.75 s, but arrives within 3 s of its request, still causes the loop. Both have an expected failure beside the test.
- **Test:** `TestOlderStandbyWaitsForTheListingOfANewerOneAtItsOrigin`.
- **Cost:** If that listing never has the name, the older standby starts at that origin up to 2.75 s after the end.
