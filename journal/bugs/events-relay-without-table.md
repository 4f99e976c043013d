# `events` followed a relay without the table, and emptied the directory

- **Found by** an independent model tester.
- **How it showed:** The followed relay was cordoned and cut off, removed from the plan, or replaced by a partitioned one. The webhook got 20 of 20 false ends.
- **Cause:** The command believed one relay, and judged it by a state in which `cordoned` hides `isolated`.
- **Fix:** It [merges three streams](../merged-event-streams.md), and judges each relay by its links too. Relays report `lacks_table` beside the state.
- **Test:** `TestFaultsOfFollowedRelaysEndNoLiveBroadcast`, also with the answers of version 0.4.
- **Cost:** Three streams instead of one, and two admin requests a second to each of their relays.
