# The leases of `Watch` under a backlog

## Problem

`Watch` holds a lease per origin, so that it ends a name in time even if its relay fails. A model tester found five ways in which that lease ended live names or delayed real ends, all on links of 1 to 2 Mbit/s or behind a slow handler.
In each, a renewal existed and the client could not see it: the name had another origin by now, or the report waited behind a handler, other streams, or other leases.

The rule is now that a lease expires only if no renewal can be under way, and that every key under which a client may hold a name has a lease.

## A move

| Option | Result |
| --- | --- |
| A new stream type with leases by publisher | Not built. It helps only if both sides are new, and the relays away from the origin know no publisher of a plain client. |
| Remember the previous key of each queued name | Not built. It costs memory per name and watcher, and a pass over the queue for each report. |
| The previous origin's lease takes the oldest evidence of all moved publishers | 1,462 false ends in about 1 of 60 runs: one name that returned to the lost origin aged all others. |
| **The same, with up to 256 leases of single names** | None in 484 runs. It is at the relay, and needs no new message. |
| Also an extra report at the first move | No test needed it, so it was removed. |

Publishers that stay at a lost origin get leases of their own. Without that rule, 30 of 30 runs with a crash had false ends.

## A large silent publisher

| Option | An unrelated end at 1 Mbit/s, on real processes |
| --- | --- |
| List its names in one report, as version 0.4 does | 5.5 to 5.8 s |
| List them in parts, behind the ends | 5.7 s. The link had been fast, so its congestion window took every part at once. |
| **Also give the origin their age while that is below 3 s** | 0.14 s, as for a plain subscriber |

The second row also had a first attempt at the third rule, which read the age from the live set. A silent member has no evidence there, so it never applied.

## Cost

CPU time per start through `Watch` and a scripted relay, in three alternating runs on a busy host:

| Starts per write | Before | After |
| --- | --- | --- |
| 1 | 21 to 26 µs | 19 to 27 µs |
| 1,000 | 1.0 to 1.1 µs | 1.1 to 1.5 µs |

An entry has 16 bytes more. The relay's side was not timed.

## What remains

- A lease may not overtake an end that it would cover. While thousands of ends wait on a slow link, the origins without a recent end are renewed, and [up to 1,024 names](bugs/backlog-of-ends-stops-renewals.md) of the others. A pause of 250 ms after 4.9 s ends the rest, because a timely end comes first.
- A browser whose frames exceed its uplink queues its end behind them while it answers pings. Taking only the answers to requests as evidence would keep the 5 s, but end such a broadcast while it is live.
  Requiring an answer only after each gap in the input already gave 100 instead of 6 of 180 congested sessions a false end. The relay would first have to shorten the browser's queue, by flow control or by stopping old groups. That was not tried.
