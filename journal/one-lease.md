# Live sets are the only lease

## Problem

7e914c8 had two leases. Stamps of live sets served current relays. Proofs served paths through 0556bc2 or an external relay, and every wait for a gate.
Proofs brought probes, barriers, hints, offers, repairs and failback: about 1,600 of the core's 11,659 lines. Sixteen known issues needed an earlier release, whose
own defects no neighbor can prevent. Proofs also hid three defects of live sets, which showed as soon as they were switched off:

- A set that was forgotten and then learned from a snapshot never ended the members that it had lost. An origin's newest set now stays as long as its publications.
- A publication joined a second set only if that set preceded its claim.
- A claim that arrives after its live set has ended it looks like a start without evidence, and hid a standby for 2.75 s. A probe used to flush the deferred end. An expedite request now does.

## Options

The first five rows are prototypes on 7e914c8, over the ten families of the simulation without overload.

| Option | Failed schedules |
| --- | --- |
| Keep both leases | 2 of 70,140 |
| No proofs; a waiting relay expedites only its own stamps | 2 of 20,040 |
| **No proofs; an expedite request travels up the tree** | 1 of 70,140, which 7e914c8 fails too |
| Half 7e914c8, its probes unanswered | 2,975 of 20,040: it takes the route for broken. |
| **Half 7e914c8, with an answer that is too old to be evidence** | 6 of 40,080 |

Without the bound by each exported claim and the barrier over the whole stream, that answer broke promise 1 in 2 of 2,000 `late-end` schedules.
The median gap of a restart in `general` fell from 475 to 458 ms.

The prototype dropped a request that its rate limit held back. The gaps then grew at each hop, and the relays near a distant origin stopped expediting:
`late-starts/slow-publisher` failed with 88 of 1,000 seeds, against 5 in 7e914c8. With the request deferred instead, it passes 500 of 500.

## Long paths through 7e914c8

That release hurries proofs, but leaves stamps to its heartbeats. On a path of about 1 s they never became fresh, and a name stayed missing for good.

| Change, each on top of the last one that was kept | `late-starts/cut-of-a-long-path` | Kept |
| --- | --- | --- |
| An expedite request crosses it as a probe. | 16% never start, 30% late | Yes. It cured the random `short-cut` schedules that never converged. |
| Evidence is fresh for 3.8 s. | Not run; the same 3 of 15,000 `short-cut` schedules failed. | No |
| Paths of 600 ms use the border's conversion of proofs to proxy sets. | 0% and 6% | No. Each relay would write and flood a set per distant origin, and it missed a relay near the origin. |
| A proof counts as a stamp while the set is expedited. | 0% and 6% | Yes. It costs a few bit operations, and relays of both builds forward the result. |
| Expedited stamps are not rounded to 4 ms. | Not run; it gained 8 ms on `short-cut` 3288. | No. It adds a cache miss per stamp. |
| The answer to a probe is repeated after the next two stamps. | 0% and 8% | Yes, for `short-cut` 3288, which 7e914c8 alone fails. Sent before the stamp, it gained nothing. |

7e914c8 alone is late with 1 to 2% of the seeds, and current relays with 0 to 0.5%. The schedule's round trips add up to over 2.5 s, beyond the assumptions.

## Which rules are needed

Each of 23 rules was switched off, and all recorded schedules ran with ten seeds, beside the tests of `node` and `announce`.

| Rule | What fails without it |
| --- | --- |
| A time limit on kept claims | `general-70118909`, 10 of 10 |
| Stamps at the hop limit request the fewest hops | `detour-7713`, 8 instead of 2 |
| A relay seeks a route for its supplier | `supplier-asks-relay-without-route` |
| Polls of a silent link | `second-cut-70007515` |
| Stamps to a peer that lags | `two-faults` |
| Old stamps leave at once | `second-cut-70007515`, `slow-publisher` |
| Stamps of 2.25 s are expedited | `slow-publisher`, 10 of 10 |
| The default supplier; the first stamp of a successor; silence flags from before a resumption | One unit test each |
| Doubted routes; evidence from after the last loss | `TestWithdrawalDoesNotHunt`, only without both |

These had no failing test and were deleted: the ranking of routes by their evidence, the hold that damped its oscillation, the shortcut for redundant routes, the estimate of a
failure's time, the preference for short chains and its exception for drains, the early request for fewest hops, and a review of all trees at a peer's drain.
A stamp belongs to an origin and takes any path, so it never could tell which route works.

Four rules stay although no schedule needs them, since they bound load or protect frames, which these schedules do not judge: fresh evidence for a backup claim,
urgent distances in a slow count to infinity, the longer handover under fewest hops, and the request by a chain at the hop limit.

## Other decisions

- **`tree` is a package.** It takes facts about an origin's names and returns an outcome. On 2,000 schedules the move left restarts and announce bytes identical.
- **An unstable link costs more than one backup link.** The opposite order paused viewers at each cut of a flapping link. The price is 4 s more on a metered link. Costs then need more than 16 bits, which is negotiated.
  A saturated cost from 7e914c8 counts as the maximum, or a relay would take its own descendant for a cheaper path.
- **A silent link gets no stamps of an origin that returned during the silence.** `general-70628494` fell from 200 to 1 stale name in 200 seeds. Counting a gap of 500 ms as a return
  raised the restarts of 20,000 `short-cut` schedules from 367 to 447, so the gap is 1.25 s. With that, the repetition of capped stamps and the next change, they are 306.
- **Polls of a silent link repeat the children's stamps,** for 0.3 to 0.7% more control bytes in the families with cuts. By itself it lowered the restarts of 15,000 mixed `short-cut` schedules from 584 to 556.

## Later corrections

- **The answer that is too old to be evidence was wrong.** A border of 7e914c8 passes only proofs through an external relay, so names behind it started after 3 to 4.3 s and ended at a failover.
  The simulation has no such border, and only real processes showed it. Answers now carry real evidence, and a later claim waits until it has as much.
- **Claims from behind an external relay are not kept after their route is lost.** Deleting that exception ended live names in 11 of 30 failovers beside 7e914c8. With it, none of 12 did.
- **Stamps confirm a tree at the hop limit.** That lowered the false ends of `detour-220500784` from 8 to 1.5 of 100 seeds; 7e914c8 has none in 100. Resending the stamp of fewest hops gave 1 to 1.3, and was dropped.

## Random schedules

| Family and seed | Builds | Violation | State |
| --- | --- | --- | --- |
| `general` 120003902 | Current | A name starts that its client has ended. | Fixed |
| `general` 240402119 | Current | A false end beyond the deepest tree | Fixed |
| `detour` 220500784 | Current | A false end at the hop limit | Rarer |
| `general` 220302415 | Current | A start after 3.16 s, during a lossy reconnection | Open |
| `second-cut` 240600138 | Current | A false end | Not traced |
| `second-cut` 220250145 | Mixed | A false end between two relays of 7e914c8 | Open |
| `detour` 240150473 | Mixed; it minimizes to current relays | A start after 3.06 s beside a stalled stream | Not traced |
| `lost-end` 240250167, 300250521 | Mixed | A start after 3.02 s; a name starts that its client has ended. | Not traced |
