# Rules that the simulation added to the new core

The core with leases passed some ten thousand random schedules. Batches of 40,000 to 80,000 on fresh seeds, mixed with the release
(`-tags release`) or all current (`-build new`), still failed 3 to 9 times each. This file records each cause and what was done about it.
Seeds are of the family `general` unless another is named. Rates this low do not show a single change's gain, so the evidence for
each is its minimized schedule, most of which are in `internal/sim/testdata`.

## Stamps do not cross the release

In a mesh of current relays, stamps arrive over every path, so a lease survives a failed route and lateness needs no reaction. The
core assumed the same where a detour passes a relay of the release. It does not hold there.

| Problem | Seed | Change |
| --- | --- | --- |
| A leased route dies in a cascade, and the only detour has no stamps. A probe's timeout grew with link costs to 2 s. | 1030128, 1023769 | At `FreshAge` the relay asks the peers whose path lacks leases, within the budget for backups. No probe is sent on the leased path. |
| A route is withdrawn but its distance is stuck behind loss, so a release child never looks elsewhere. | lossy-route 2022 | After 0.5 s without a route the relay asks those peers too, and reports the origin unreachable to the release. |
| The release parent has no route and so asks for none. | lossy-route 11239, 9001 | The detour is sent to that parent. |
| Stamps from one side hid that the chain through the release was dead. | lossy-route 5149 | Such a route is probed by the age of its own proofs. |
| A link with 70% loss resumes every few seconds and attracts the tree each time. | lossy-route 2450, 5300 | It costs 2.5 s more for 4 s after a suspension. |
| The release adds up to 250 ms per hop, so a long chain had no time left for a 2 s outage. | 4005669, 4045149, 4048960 | Chains of 9 relays or 400 ms are probed from an age of 1.25 s. |
| `LacksLeases` was not sent on the tree of fewest hops. | 1141642 | It is sent at any depth, and covers every route in use. |
| Claims that were kept behind a failed link kept a release relay from its backup. | 3001278 | They are kept only on leased paths. |
| The same claims kept a release relay further down from moving. | 8002194 | A doubted route is withdrawn from the release when the path is lost. |
| A route followed each step of the release's count to infinity. | standby-drain 503218 | During a hold, a working route without leases stays. |

Failures of `lossy-route`, mixed, seeds 0 to 5,999: 10 at first, 7 with the requests for detours and a local delay of optional moves,
and 3 with the cost in place of that delay. Seeds 0 to 11,999 had 3 with the detour for the parent, and 2 at the end.

What did not work:

- Delaying only this relay's own move to a resumed link. Its release neighbours still saw the low cost. The penalty has to be in the distance.
- A penalty of 8 s. It fixed no more, and 603 of 6,000 schedules had not converged in time.
- Probing early, at first. Overlapping probes require a time 500 ms before they are sent, so their answers always looked overdue, and routes alternated for good
  (6018044, 6023187). The timeout now runs from the last probe that was answered. The same defect was latent on every path older than `RefreshAge`.
- Sending the detour to the parent without queueing it. When that parent became a child it counted as served already (6016245).

Not tried: probing every path without leases early, or sending all claims to every release peer. Both cost the most in the large mixed meshes in which the release is overloaded already.

## Defects that needed no release

| Problem | Seed | Change |
| --- | --- | --- |
| A child's newer stamp of many hops suppressed the parent's older one of few. The relay at the hop limit ended a live broadcast with no fault at all. | 2000135 | A child's stamps suppress nothing. |
| Claims kept behind a failed link followed the count to infinity: 6,012 bytes where the limit is 3,200. | `TestWithdrawalDoesNotHunt` | A route whose path has worsened goes to no further peer until its evidence advances. |
| Two neighbours swapped to each other's unprobed claims. | 1047473 | The loss is dated at each selection, not only when the route stops working. |
| The preferred route was never probed for a member that its proofs did not cover. | 3044829 | It is. |
| A probe's timeout used the delay of the fastest tree while routes had the fewest hops. | 5010562 | It is at least `LongPathDelay` then. |
| A pause during a count to infinity looked like a stable tree at the hop limit. | 5002252 | Stability counts from the resumption. |
| After a pause the older publication started before a newer one with a skewed ID could. | 8059230 | The wait for the newer one counts from the resumption. |
| A takeover took 12.005 s where the test allows 12. | `TestReroutesDoNotPostponeATakeover` | The gate of a new publication begins when a live set lists it. |
| A fault-free line of 17 probed for ever. | | The age from which a stamp is urgent falls from 1.5 s at 4 hops to 1 s at 6. Probes over 8 seeds fell from 1,707 to 1,096, and 4 of the 8 now have 16 or fewer. A flat 1 s would make ordinary paths of 4 hops urgent. |
| One foreign publication with two origins was lost with either, or restarted. | `TestPublicationWithTwoOriginsSurvivesTheLossOfEither` | A link carries one of the twins, and the other continues it at subscribers. |
| Reused low slots starved a start. | `TestStartIsNotStarvedByReusedSlots` | An export resumes where its last quantum ended. |

The bulk class seemed five times too slow. That was the test's link, whose buffer of 64 KiB was refilled once in 25 ms.

With doubted routes, no schedule of 26,600 needs the hold. It stays as an optimization: 624 distances in a count to infinity, against 2,084.

## The simulation's conditions

**Detection of failures** now applies only to schedules with the release. None of 180,000 all-current schedules needed it. About 1 in 10,000 mixed ones does.
In all 7 that were minimized the late relay ran the release, and in 5 of them a stream had stalled, which the release notices after 2.5 s.

**Flapping** stays. About 1 schedule in 17,000 needs it, with either build. The smallest is two relays and one link with 70% loss. It delivers nothing for a whole
lease several times, so each end is required by promise 1 and each start by promise 2, while the checker sees one change.

## What still failed

[A million schedules](a-million-schedules.md) continues from here.

The last batches had 3 failures in 90,000 mixed schedules (from seed 10,000,000) and none in 60,000 all-current ones (from 9,000,000).

- **A takeover just after both publishers have left** (10045034, all current once minimized). It ends and starts the name in one step, 20 ms after a departure 135 ms away, and the
  checker counts a reappearance. Only a gap in each takeover, until evidence from after the end arrives, would prevent that. It has not been tried.
- **Extra restarts** at a release relay after its pause (10051050), and behind two stalls of one link (6042435).
- **A slow publisher and an outage of 2.3 to 2.4 s** (all current: 6144, 26607, 5055583; about 1 in 70,000). The checker expects an outage to be bridged if it and the path's round
  trip add up to 2.5 s, and does not count the publisher's own round trip of over 500 ms. The lease is 2 s old when the outage begins. Hurrying the stamps of every origin with a
  slow publisher would fix it, at up to ten times the control packets.
- **A second fault on a detour through the release** before the first is detected (4043186, 1051471, 8005513, 8016007), and long or slow paths through it (1063569, 6027432, 10007028). The detour has no evidence until it is asked for.
- **The second of three publications** behind 900 ms of release relays, with a slow publisher: 2 of 4,000 (`slow-standby` with slow publishers throughout). Evidence from after its own end takes
  over 2.5 s, and the oldest publication must start by 3 s. The family keeps its fast publishers.
- **`overload` 31** has not converged after 18 s. At 0.01 cores the gateways are still repeating v1 claims for optional moves. No promise is broken.
