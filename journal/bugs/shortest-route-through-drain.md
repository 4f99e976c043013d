# A planned drain ended a name near the hop limit

- **Found by** an earlier audit by a model, and reproduced by an independent model tester of the recorded bugs.
- **How it showed:** A relay of 0556bc2 drained, and three relays behind a detour of 14 to 16 links ended a live name for 1.8 s.
- **Cause:** The detour caused a request for the fewest hops. The shortest chain passed the draining relay, which renews no lease. A current relay kept it for 1.6 s although it had the other claim.
- **Fix:** Such a chain ranks last. The drain flag of a relay without a path now expires after 10 s, because a stale distance of the release could keep it for good.
- **Tests:** `TestRouteOfFewestHopsLeavesADrainingRelay`, `TestDrainFlagOfARemovedRelayExpires`.
- **Cost:** Not measured.
