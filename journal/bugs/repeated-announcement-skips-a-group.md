# A repeated announcement made moq-relay skip a group for its viewers

- **Found by** the model that [made borders repeat announcements](obsolete-hop-list.md), in 1 of 4 runs with the unmodified `moq-relay` 0.17.10.
- **How it showed:** About 1 s after a reroute, a plain viewer at `moq-relay` lacked one group of 50 ms.
- **Cause:** `moq-relay` cancels its subscription at the Ended and sends another. The border cancelled upstream at once, so the next groups took 65 ms over three links of 10 ms, and the newest came 20 ms before its predecessor.
  `moq-relay` skips a group that has a successor if the viewer's maximum latency is 0 (`is_stale` in `model/track.rs` of `moq-net` 0.3.18). It does the same with the groups of the reroute's own outage.
- **Fix:** A border keeps its viewer, and so its upstream subscription, for 0.5 s after an external relay has cancelled.
- **Test:** `TestGroupsKeepTheirTimesWhenAnExternalRelayReplacesItsSubscription`.
- **Cost:** A track crosses the mesh for 0.5 s more. `moq-relay` itself keeps an unwatched one for 15 s.

These are the runs in which a viewer with a maximum latency of 0 lacked a group at the repetition, with the cut at eight phases of a group. With 10 s, none of 16 runs lacked any group before the fix.

| Paths, of which `a-g` is cut | Before | After |
| --- | --- | --- |
| `a-g-b-M`, `a-x-g`, `a-d-e-f-h-M`: `moq-relay` stays at its border. | 4 of 8 | 0 of 16 |
| `a-g-b-M-c`, `a-x-g-d-M`: it can change to the other. | 4 of 8 | 7 of 16 |

**Still open** is the second row. The other border learns of the track only from the new subscription, gets the newest group with the answer to its query, and the earlier ones a round trip later
(`TestExternalRelayThatResumesAtAnotherBorderGetsTheOlderGroupsFirst`). Two options were rejected without a build:

- No repetition while the border serves a subscription. A watched name could then stay missing for good, which the repetition has fixed.
- The idle border repeats first. `moq-relay` breaks a tie by a hash of the hop list, so it would still change borders in half of the cases.
