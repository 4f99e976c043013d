# A relay that waited for its clients renewed leases but passed no start

- **Found by** the simulation's family `default-drain`, and an independent model tester of the fixes.
- **How it showed:** In 2 of 12,000 schedules, a name whose only path was a draining relay ended over 5 s after that relay had left the trees. Relays behind it got no start from then on.
- **Cause:** With publishers that stay, a relay reported all origins as unreachable 150 ms into its drain, but went on renewing leases and forwarding frames for up to 1.35 s. It was neither a working path nor a failed one.
- **Fix:** Until its handover it reports its paths with a cost of 40 s more. Peers with another path move as before, and the others keep a working one. The simulation counts the relay as running for that time, so it also requires starts through it.
- **What did not work:** Stopping the renewals after 150 ms ended the names behind a gateway that restarted in time. The first version of the fix took a leaf that lost its path at the handover for one that had moved, and waited 1 s for further moves. That drain took 3.74 s, and left a gap of 0.85 s (`TestLeafDoesNotProlongTheHandoverAfterTheWaitForClients`).
- **Test:** `TestRelayThatWaitsForItsClientsRemainsThePathOfALeaf`, `TestRecordedSchedulesPass/default-drain-52004620`.
- **Cost:** The drain still took 2.65 s. Routes of fewest hops ignore costs, so they move only at the handover, which then waits for them.
