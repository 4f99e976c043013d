# Stamps around a broken tree

## Problem

Several recorded schedules failed with about 1% of their seeds. Their logs had one pattern: a link of the tree had failed silently, a relay had a newer
stamp from outside the tree, and that stamp waited for up to a second at each further link. Expedite requests went only to the parent, which is where the failure was.

## Changes

Figures are failing seeds of one schedule.

| Change, each on top of those kept | `detour-220500784` | `second-cut-70015252`, all current | Kept |
| --- | --- | --- | --- |
| None | 4 of 400 | 2 of 200 | |
| An expedited set forwards a stamp that is over a tick newer, whatever its hops, and to the parent at once. | 0 of 1,500 | 1 of 400 | Yes |
| Expedited or urgent stamps take those of fewer hops along. | 0 of 400 | 1 of 400 | No |
| Each tick selects the forwarded stamp again, if the present one is old. | 0 of 400 | 1 of 400 | No |
| A relay whose stamps have stopped asks all peers but its children. | | 1 of 1,500 | |
| It asks its children too. The other path can lie behind one. | | 0 of 1,500 | Yes |

An immediate answer to such a request gained nothing, since the peer seldom has a newer stamp yet. It now remembers the request until it has one.
That covers the moment in which the requester is neither parent nor child: the mixed `second-cut-70013769` fell from 3 of 300 to 1 of 400.

With 7e914c8 on the detour, `second-cut-70015252` still fails with 2 of 400 seeds, and with that release alone with 3 of 200. It takes no request for a chain that it does not export.

A start of 3.4 s after an origin's restart and a cut did not show in 4,000 schedules of the new family `origin-restart`. The slowest of 1,000 took 2.69 s,
one second of it at such a link. After the first change the slowest took 2.27 s, and waited for the detection of the cut.

**A side effect.** A proof of 7e914c8 counted as a stamp even on a stale chain of ten relays. Once such stamps were forwarded, one reached 16 hops in a ring of 12,
and routes took the fewest hops for 15 s (`detour` 472). Only a chain that is no longer than the route counts now.

## A stamp that outlived its relay's drain

In `general-70628494`, a relay wrote a stamp to a cut link, began to drain, and retransmitted the stamp when the link healed. A stricter test for a silent link
only narrows that window. The drain now resets its unacknowledged messages: 0 of 1,500 seeds fail, against 3 of 400.
Never to retransmit stamps was rejected by reasoning: at 10% loss, a fifth of the messages of two packets would be lost at each hop.

## Starts at the hop limit

A claim, the request for fewest hops and the next claim crossed a path of 0.9 s in turn. Links cost the same in both directions, so an origin that
finds another relay at the limit can make the request itself. Only a first path counts, because a count to infinity passes every depth.

| Schedule | Before, of 400 | After, of 200 |
| --- | --- | --- |
| `general-32169000` | 400 | 0 |
| `general-32831384` | 395 | 0 |
| `general-42002537`, mixed | 36 | 5, and 0 of 100 with current relays alone |
| `detour-7713`, where a kill makes the path too deep | 20 | 7 |

A request only at the moment of that first path failed, since the origin had no names yet. It now holds while the path keeps its depth.
