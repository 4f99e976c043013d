# Simulation: what it found, and how each fault was fixed

## Problem

The routing core had been written from rules that only an abstract model had checked. Faults that need three things to
coincide do not show on real processes in any affordable time, and cannot be replayed there.

## How a run is judged

| Option | Result |
| --- | --- |
| The lab's checker alone | It sees names, so a live publisher excuses a dead one of the same name. Kept, as the independent judge. |
| Plus checks by publication ID, of chains and of convergence | Chosen. They found the reappearance after tombstone expiry, the overlong lease and the faults of route selection. |
| Put the conditions of the promises into the checker's input | Tried first. It hides how often a condition is used, and loosens all kinds of violation at once. |
| Judge without conditions, then again under the one for the kind found | Chosen. About 2 runs in 10,000 need one, and the count is printed. |

A run stops at its first violation. Without that, one run with chain translation off had not ended after 10 minutes.

## Faults found

The first 50,000 schedules had 56 failures, some of them faults of the model. The rates are from the batch that showed each.

| Fault | Rate | Fix |
| --- | --- | --- |
| An idle chain's last proof admitted a new publication and expired 100 ms later: a restart with no fault at all | 4 of 8 examples among 36 in 50,000 | Adoption and starts need a proof younger than 3 s. |
| With skewed clocks, a publication that had already ended displaced a live one | 3 of those 8 | A takeover needs a proof from after the claim's arrival. |
| Behind a one-way cut, proofs kept renewing the lease: stale for 6.4 s | 3 in 50,000 | A proof is dated no later than the receiver's last frame. |
| A restarted relay showed a silent publisher of a paused origin | 1 in 50,000 | The first start needs the publisher heard within 1.25 s before the relay's start. |
| A relay resumed from a long pause and sent a claim after the peer's tombstone had expired. Its end was deferred, since the peer "knew" it, and a proof overtook it: a reappearance 13 s after a clean end | 2 in 300,000 | Every end of a held claim is a barrier. |
| A standby waited for its proof on a stalled route, beside a working one | 5 in 50,000 | The proof timeout, below |
| Three publishers and a 760 ms path: the newest standby's proof took 2.0 s | 1 in 50,000 | The wait for it is 2.5 s, and applies before a takeover too. |
| A publisher was replaced beside a standby. The end outran the new claim, and the standby showed in between | 3 of 10 examples among 25 in 900,000 | The origin withdraws the old publication instead of ending it. |
| A relay resumed and showed the nearer of two publications first | 7 of those 10 | It waits for one that it lost in the stall. |
| A takeover from a dead origin, by a publication whose origin had just died too | 1 in 900,000 | A takeover from a lost route passes the gate like any start. |
| A shorter claim arrived between two ticks, while the tree was changing, and was ignored for good | 48 in 40,000 | The refusal resets the flag that the tick compares. |
| A relay beyond the greatest tree depth could not ask for shortest routes | 2 in 60,000 | A relay at that depth asks. |
| An announcement waited in a 360 ms stall, too short to notice: stale for 5.04 s | 1 in 150,000 | It is dated from the previous tick. |
| After a silent publisher, a proof from just before the withdrawal fitted every stale path, and the 750 ms tolerance for claims that follow a loss admitted them all: over 1,000 state changes per ms among 40 relays. No promise was broken; the run just never ended | 2 in 100,000, and 2 in 20,000 once messages per link were bounded | A repeated loss gets no tolerance. |
| A relay at the hop limit could not ask for shortest routes before the distances had arrived: a start after 3.05 s | 1 in 1,000,000 | The request creates the tree. |
| After a heal, the peer's old report of silence suspended the link again, and a proof on its way no longer counted: 3.53 s | 1 in 1,000,000 | A suspension gets the tolerance of a loss. |
| Behind a healed ring, each relay probed for its gate only once the claim had arrived: 3.17 s | 1 in 1,000,000 | Proofs follow at once a claim that was lost for more than 1 s. |
| Two neighbours restarted, and the proof that just sufficed for one was too old for the other: 3.11 s | 1 in 1,000,000 | For 3 s after its start a relay asks for the latest proof. |
| Behind a healed ring, a claim left with an old proof, which had passed the 3 s limit one hop later. The next proof went only to subscribers, and the tree did not yet make the peer one, so it probed all the way to the origin: 3.05 s (seed 19383) | 1 in 1,000,000 | A required proof goes to a peer that is not subscribed too. |

Two fixes of the last row were compared, on its schedule and on seeds 0 to 19,999. Neither had a violation.

| Rule | Start after the heal | Control bytes | Mean clean end | Restarts without a disturbance |
| --- | --- | --- | --- | --- |
| Before | 3.05 s | 1,008.9 MB | 63.6 ms | 8 |
| **A required proof needs no subscription** | 1.99 s | 1,009.1 MB | 63.6 ms | 10 |
| A relay that forwards a probe sends its present proof at once | 1.73 s | 1,026.3 MB | 64.4 ms | 15 |

The first was chosen because it costs almost nothing.

While links batched starts and ends under churn, seed 266255 left a tombstone past the time for expiry. Its minimized
schedule fails on the last commit with batching and passes on the next.

Found by reading, not by a run: clock samples made no allowance for drift, so a proof could be dated up to 10 ms late per hop.

## A start held behind a late end

Seed 419107 left a relay's own live publisher missing for 3.6 s. The relay was paused between a takeover and the delivery
of its end, so the subscriber's start waited for a proof from after the pause. The newer publisher had gone silent
meanwhile. The table went on showing it for its lease, which kept the standby hidden, and the subscriber had neither.
`-family late-end` pauses a relay at such an end and silences one of two publishers.

| Rule | Late starts in seeds 0 to 19,999 | Passed only under a condition |
| --- | --- | --- |
| Before: the held publication must be proven after the delivery | 511 | 588 |
| Any publication of the name may be, unless the late end was that of the held one | 2 | 0 |
| **Also, the table counts an end from just before a stall from the stall's end** | 0, and 0 in 100,000 | 1 in 100,000 |

In the two that the second rule removed, the ended publication itself started again on a proof buffered during the pause.
Making the table switch to the standby early was rejected without being built: one slow subscriber could then turn an
invisible reroute into two restarts for all others. The cost of that choice is a condition on promise 2, for a subscriber
that is slow while its relay runs. The simulation has no such subscriber.

## A start behind a link with heavy loss

In seeds 177086 and 29285 a relay waited for a proof across a link with 70% loss that was not suspended. Another neighbor had a
working route and sent no claim, since a peer whose own route is no longer gets no backup. The proof timeout, which grows to
5 s with the hops, came too late. `-family lossy-route` makes this frequent.

A probe is now overdue 500 ms after the round trip to the origin. The chain then counts as stale, and a flag on the origin's
distance makes all peers treat the relay as a child. Neither side does so while it is short of CPU time.

| Rule | Late starts |
| --- | --- |
| Before | 49 in 20,000 |
| All of the rules below, but peers ignore the flag | 24 in 20,000 |
| All, but a hidden publication may move to a claim that has not passed its gate | 9 in 80,000 |
| All, but a 16-hop relay requests no shortest routes for a peer with the flag | 2 in 20,000; seed 13336 is of that kind |
| **The stale chain, the flag, the gate rule and that request** | 3 in 80,000 |
| Also, a hidden publication accepts an older proof from another claim | 2 in 80,000; removed as no measurable gain |

On general seeds 0 to 39,999, control bytes rose by 0.3%, announce bytes were equal, and restarts without a disturbance fell from 34 to 15.

A first draft sent requests per chain in a control item of their own, with a table pass to serve them. It gave 1 in 20,000, and
needed a queue and an expiry that the distances already have. With a timeout of 250 ms it failed the convergence check on
seed 42266. Two simpler options were rejected without being built. Setting the child flag towards all peers would also take the relay
out of their trees, and start counts to infinity. Withdrawing the route would spend the grace period even where no other route exists.

The two remaining late starts that were examined (6669, 45712) need two round trips on a detour of 600 to 800 ms. The family's 7 excess
restarts in 80,000 come from its loss of exactly 50%, the value by which the timeline marks a stall, so the condition on heavy loss is not
applied. With 51% there are none, and 6 late starts. The generator was left as it is.

## Requests for shortest routes that were lost

A request carried no time, so each relay dated it on arrival. To keep it from circulating, a relay ignored any that came within 5 s
of the last, and told a new link only of a recent one at first hand. But the requester repeats every 5 s too, so a repetition that was
slightly faster than its predecessor was dropped. Together with a new session, a relay within 16 hops lacked a name for up to 10 s
(seeds 152949 and 158232), or a route stayed long (211939).

A request now carries its age, is passed on if it is 3 s later than the last, and is told to every new link while it holds.
It cannot renew itself, since no relay but the requester gives it a time.

## The second million

With those two fixes, seeds 0 to 999,999 had three failures.

| Seed | Cause | Fix |
| --- | --- | --- |
| 587447 | A shorter claim led through a restarted relay that still counted as draining. When that ended, the origin's tree had not arrived, and only the unselected chain was marked for review. | Any change of the draining relays reviews all routes without a tree. |
| 366820 | A paused relay was told to drain. It first passed on a buffered proof from an origin that had been paused too, which renewed a lease: stale for 5.18 s. | Proofs wait for 10 ms after a stall, unless the relay stalls repeatedly. A script of this coincidence failed 55 of 840 runs before, and none after. |
| 753749 | A start took 3.42 s on a healed path of 830 ms. The proof for its gate was delayed twice, by 0.5 s and more, on links with 2% loss. | Below |

The minimized schedule of 753749 fails with 23 of 5,000 seeds for its random choices, and with none if its links have no loss. The real
transport sends control frames twice on such links, which the model does not. Adding that to the model would make the
test more lenient, and repeating frames in the core would do the transport's work a second time, so neither was done.

A relay that exports a route more than 1 s after losing it now also probes upstream, so the proof for its peers' gates follows the
claim. Of 6,000 seeds of that schedule, 33 fail without this and 15 with it. Sending proofs at once for 500 ms longer gave 24 alone, and
added nothing. The million then had no violation, but the mechanism is halved, not removed.

The 10 ms only narrow the race on a real machine, where a signal can take longer. Without the exception for repeated stalls, an
overloaded relay might never renew a lease.

## Bulk reroutes

`-family bulk-reroute` moves 500 to 1,000 routes with the general faults. It found nothing in 6,000 schedules, nor in 3,000 after churn was added
to hold the lazy queues. In 60 schedules without churn, an update found no credit when it was taken 40 times; in 1,000 general ones, never.

The family is a weak test of the reviews. Without the one for a new child, 400 schedules still passed, and only the restarts
without a disturbance rose, from 0 to 327. A lazy queue waits 3 s at most, and a simulated relay always has the CPU time to empty it.
The two faults of this kind that real processes showed, the outdated mark and the request that renewed itself, therefore have unit tests in `internal/routing`.

## When to leave a route that delivers no proofs

| Option | Result |
| --- | --- |
| When its lease has run out | Always after the restart that it should prevent. |
| Also for a hidden publication, 750 ms after its gate | Fixed the standbys, but made detours on every path with a round trip above that. |
| After 1.25 s without a new proof | 108 of 200,000 schedules changed routes in a stable topology. The answer to a probe overtakes the pushed proofs that wait for a heartbeat at each hop, so a gap follows it. |
| After 1 s plus 250 ms per hop | Chosen. None in 100,000; 2 in 900,000, both behind a link with 2% loss. |

Links later came to be suspended on both sides, which covers stalls. The timeout stays for heavy loss.

## A standby after a replacement

Making every standby wait 1 s for a successor would cover most cases, and lengthen every failover from about 0.4 s to 1 s.
A flag in the end would change both wire formats. A withdrawal costs nothing unless a standby exists, so it was chosen.
These two were rejected without being built.

## Rules switched off

Schedules that fail, of the first 4,000:

| Rule | Failures | Rule | Failures |
| --- | --- | --- | --- |
| `chain-translation` | 3,086 | `shortest-request` | 33 |
| `loop-check` | 1,652 | `restart-proof` | 15 |
| `proof` | 510 | `takeover-delay` | 9 |
| `lease` | 329 | `startup-proof` | 6 |
| `hop-limit` | 224 | `stream-timeout` | 5 |
| `publisher-timeout` | 193 | `two-way-lease` | 1 |
| `barrier` | 41 | the other six | 0 |

Of 15,000, `link-timeout` failed 2 and `grace` 1. All six were measured and kept; docs/guarantees.md has their gains.

Since a new child gets its claims at once, the triangle that measured `upstream-end` gave 6 ms either way. The rule still matters where a
route passes through a child in the tree, so the measure is now such a ring.

`reroute-proof` nearly went. The random schedules send only 1.7% more announce bytes without it, and killing an origin in
a mesh of up to 300 relays sent exactly the same. Unused claims have no fresh proof, so they cannot be adopted anyway. The
rule matters when they do: with the origin killed 600 ms after a start, path hunting multiplied the bytes by 10 on 300
relays and by 40 in a full mesh of 40.

## What could not be fixed

Three kinds of failure remained, and became conditions in docs/guarantees.md.

- A one-way cut during another fault. Ignoring frames that a relay reads after its own stall would cover the cases with a
  pause, but an overloaded relay reads all frames that way, and would lose every lease.
- A silent failure of the selected route while a relay waits at its gate. Detection, withdrawal and a probe around a long
  ring exceed 3 s. Only flooding every proof over every path would avoid it.
- A link with 30 to 70% loss for tens of seconds. Damping it would break the 3 s after it recovers.
