# Starts take over 3 s at the hop limit, after two faults, or during a reconnection

- **Found by** the simulation, and an earlier model audit.
- **How it showed:** Starts took 3 to 4.7 s.

## Fixed

| Cause | Fix | Test and result |
| --- | --- | --- |
| A relay that announced a name without a route ignored the request of its own supplier, whose stream was stalled. | It asks its other peers. | `TestRelayWithoutARouteSeeksOneForItsSupplier`: 8 of 100 seeds failed, now 0 of 200. |
| After two silent failures, a gate waited for stamps that crossed each link once a second. | See [the short cut after another fault](overlapping-faults.md). | `TestStartAfterTwoSilentFailuresIsTimely`: 12 of 200, now 0 of 500 |
| Behind a relay that stalled and died, each hop of the detour waited for a probe, and the request for it waited for a tick. | A detour is compared with the evidence of the failed route alone. A claim on a probed route comes with its proof, and the timeout is exact. | `TestStartIsTimelyWhenARelayStallsAndIsKilled`. On relay processes the slowest start fell from 3.31 s to 2.55, 2.57 and 2.58 s. In the simulation, with slower publishers, 3 of 200 seeds are still late. |
| A tree had to be beyond the hop limit for 2.5 s before the fewest hops were requested. | They are requested at once if the origin has names and a slow path that has never worsened, or if only paths of 16 links deliver stamps. | Of 200 seeds, failures fell from 200 to 68 for 32169000, and from 120 to 17 for `detour` 7713. |

The costs are in [the entry on detours](late-detour-beside-release.md).

## Open

| Expected failure | Where the time goes | Attempt |
| --- | --- | --- |
| `TestStartAtTheHopLimitIsTimely` | After a kill, the far relay needs 1.3 s to learn that it is at the limit. Its request takes 0.6 s, the shortcut's round trip 0.27 s, and the claim 0.6 s: 2.8 s. One lost packet exceeds 3 s. | A request from 12 hops on cured two of three schedules. It was dropped, because it overrides link costs and backup links on routes that are within the limit. |
| 32169000, 32831384 and 42002537 in `TestRecordedSchedulesOfKnownIssues` | The mesh is 2 s old, and 0556bc2 passes distances on with its heartbeats, so no relay knows of the limit before the start. Three crossings of 0.91 s and a shortcut's round trip of 0.1 s make 2.83 s, before any proof. That release alone is late with 49, 47 and 23 of 50 seeds. | They fail with 68, 199 and 32 of 200 seeds. The early request for origins without names too gave 13, 122 and 16, but flooded tables at each cold start of a loaded mixed mesh. |
| `TestStartAfterACutOfALongPathThroughTheReleaseIsTimely`, `TestStartAfterACutOfALongPathWithASlowPublisherIsTimely` | After an end, a start needs evidence from after that end. That takes the path's round trip of 1.98 s, the publisher's of 0.74 s and up to 0.25 s until the next ping: 2.97 s before any jitter. | Frames between the heartbeats of a silent link made no clear difference. |
| `slow-standby-702002` in `TestRecordedSchedulesOfKnownIssues` | Not traced. The standby's publisher is slow, and its path has 0.82 s, loss and relays of 0556bc2. Seed 702002 took 3.6 s at 3f70a3f and passes now. Of 1,500 seeds of its minimized schedule, 702924 takes 3.1 s, so the file has that seed. | None |
| `TestStartDuringALossyReconnectionIsTimely` | A reset, a handshake, the negotiation and the claim take about five round trips of 0.2 s. Each lost packet adds 0.3 to 0.7 s, and 1 seed in 200 loses enough. | None. No fixed time covers every number of losses. |
