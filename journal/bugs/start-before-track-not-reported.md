# Groups before a track's first were neither sent nor reported

- **Found by** an independent model tester of the clients.
- **How it showed:** A request for group 2 of a track that began at 13 got SUBSCRIBE_OK for 2, and no SUBSCRIBE_DROP.
- **Cause:** Gaps were reported only to subscriptions with an end group.
- **Fix:** The gap before a subscription's lowest group is reported once no lower one has arrived for 2 s.
- **Test:** `TestGroupsBetweenTheStartGroupAndTheTracksFirstAreReported`.
- **Cost:** None measured.
