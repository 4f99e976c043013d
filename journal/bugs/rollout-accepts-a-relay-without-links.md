# A rollout accepted relays without a link

- **Found by:** A model tester of the operator's tools.
- **Symptom:** Edges dialed their gateways by one DNS name, and the deployed configuration lacked it. The rollout exited with 0, with all edges cut off.
- **Cause:** No particular link is expected of a relay that discovers its peers, and the table is compared only if there is a ready neighbor. A resumed run also took the failed successor's links, which were none, for the expected ones.
- **Fix:** A relay needs a link if one of its previous neighbors is ready, on resuming too.
- **Test:** `TestRelayThatLosesAllLinksOfADNSNameFails`.
