# A full listing dropped live names

- **Found by** an independent model tester of the core. de8415a does not have it.
- **How it showed:** After an outage of 6 s, the 100 live names of a session with 1,200 refused ones never returned. Nor did about 2,000 of 5,000 names that a session had started during it, while it started ten more a second.
- **Causes:** The limit on a listing's memory also dropped names that a publication awaited. A further listing needed 1 s without a listed start.
- **Fix:** The limit applies only to names without an unconfirmed publication, does not shrink with the session, and evicts an earlier name instead of the new one. An unlisted start causes a further listing 1 s after the first eviction. That timeout doubles, or a slow listing would be replaced forever.
- **Result:** The names return after 0.5 s and 1.6 s.
- **Test:** `TestNameThatIsListedAfterManyRefusedOnesReturns`, `TestStartsThatAListingHasEvictedAreListedAgainBesideFurtherStarts`.
- **Cost:** A listing can hold two hashes per broadcast instead of one. One that evicts names and takes over 1 s can be requested several times.
