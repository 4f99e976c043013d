# A planned restart ended names behind a slow link to the first release

- **Found by** an independent model tester of mixed meshes.
- **How it showed:** A gateway rerouted 40,000 names, and an edge of 0556bc2 behind 10 Mbit/s ended 7,000 to 10,000 of them.
- **Cause:** v1 replaces each claim. The old chain got no proof until the last one had been replaced, which took longer than a lease.
- **Fix:** Claims that only await their replacement get proofs from the evidence of their new routes, within the hop limit of those.
- **Test:** `TestClaimsThatAwaitTheirReplacementKeepTheirLease`, which also requires that a dead origin's names end in time.
- **Cost:** Not measured. The peer shows the previous hop list until the replacement arrives.
