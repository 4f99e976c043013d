# Independent checks of moves and the name log

The checks ran on relay processes on loopback, with `client-stack = "builtin"`, on builds from `ebc55439` to `67931b73`. The harness's timer delay was at most 0.12 s.

## Findings

| Finding | Reproduction | State |
| --- | --- | --- |
| A new run under the same hop ID was spliced to the old one, and its catalog was never delivered. | A plain publisher goes silent, and another starts at group 0. The viewer has only a track that stays in group 0, or the old run was under 2 s old. 8 of 8 cases. | Addressed by `f42da89f` |
| With `builtin`, a Go publisher's outage of 2.3 s restarts its broadcasts. That stack applies the client's idle timeout without the documented minimum of 5 s. | Cut the publisher's path for 2.3 or 3.5 s, over QUIC or WebTransport. 4 of 4 cases, and 0 of 4 with `quic-go`. | No fix attempted |
| A standby takes over if it shares a relay with the winner and that relay restarts. | Both publishers have only that relay's address. 9 takeovers on 5 names in 5 restarts. | Not retested after `b4c54277` |
| A rollout cannot resume or roll back if a deployment has left its only seed down. | The seed is the canary, and the deploy command stops it and fails. | Fixed. |
| A Go viewer of a name with a standby got 7 frames twice. The harness did not record `IsRepeated`. | Seen once, with relays under the race detector. | Not traced |

## Checks without a finding

- Seven relays with Go publishers, standbys, v1 links and a transit relay of 7e914c8, under drains, kills, pauses and cuts: six of nine runs, with 269,000 frames and 2 million events. The other three had findings on names with standbys.
- Another token with the same hop ID restarts the broadcast, as does a start after an end. A publisher that leaves during a move ends within 5 s.
- The live heap stays between 20 and 32 MB during a churn of 720,000 names.
- A full table admits the refused names once it has room. Outages of 2 to 20 s with churn leave no wrong name and no reappearance.
- `rollout` reports invalid patterns and damaged state files, and recovers after SIGINT and SIGKILL.

A soak of 240 s with 82 faults had no stale name. It had false ends on 18 names; the three that were traced match the idle timeout above.

Not checked: `moq-cli`, `moq-relay` neighbors, clients of 7e914c8, slow viewers, and thousands of sessions.
