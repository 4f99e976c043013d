# Seven schedules of the last sweeps

- **Found by** sweeps of 165,000 and 10,000 new schedules. Each was minimized and read. The counts are the failures of the minimized schedule in 200 run seeds.

| Schedule | Cause | As recorded; current relays only; 0.3 only | Outcome |
| --- | --- | --- | --- |
| `general` 121054364, late start | A takeover ends the name on a path of 0.93 s, and the successor vanishes before its evidence. The standby then needs that round trip, its lag of 1 s and a tick: 3.03 to 3.37 s. | 195; 195; 0 | Open |
| `general` 121028158, start of an ended publication | The end waits in the client for over 2 s during a takeover. The origin renews the lease and marks it as unconfirmed, and a relay of 0.3 ignores that mark. | 7; 0; 0 | Open |
| `general` 121062850, late start | The announce stream to a restarted relay of 0.3 stalls. That relay suspends the link after 2.5 s, and the other path takes 0.4 s more. | 139; 0; 153 | Open |
| `second-cut` 127003862, false end | The same as `second-cut-70015252`: a relay of 0.3 on the detour holds a stamp until its heartbeat, 20 ms after the second cut. | 4; 0; 1 | Open |
| `detour` 130004404, route | A current relay makes a stamp of its parent's proof and sends it back. It returns along relays of 0.3 with 16 hops, and one of them requests the fewest hops. The route is the fastest again 15 s after the last request, and no promise is broken. | 68; 0; 0 | Open |
| `general` 122019085, stale | [The checker's gap](checker-rejects-two-permitted-runs.md) for a cut that heals during a drain. The name ends 4.4 s after its publisher left, and 0.4 has no part in it. | 22; 22; 0 | Open, in the checker |
| `moves` 88003366, end | The generator. The checker allows a relay one publisher of a name, and a standby's sessions held all four relays, so the winner could not return within its lease. The end was right. | Not counted | Fixed |

The second to the fifth do not fail with 0.4 in place of 0.3. The first does not fail with 0.4 at all relays.

- **Tests:** `TestRecordedSchedulesOfKnownIssues` and `TestCheckerAcceptsEvidenceFromADrainingOriginAfterACut` are expected failures. `TestMovesOfAStandbyLeaveARelayForTheWinner` passes.
- **The fix of the generator:** A voluntary move leaves a relay for each client of its name that has no session. The checks are unchanged, and so are the bytes and restarts of 24 recorded seeds and of the first 200 of `moves` and `ranks`.
- **Why the others stay,** by reasoning only:
  - The standby's lag keeps a delayed end from passing a gate, and no reappearance comes before a timely start.
  - Without the renewal, a slow confirmation would end a live name at the relays that still announce it.
  - The returned stamp also renews the leases of 0.3, which `second-cut` shows to be short already.
