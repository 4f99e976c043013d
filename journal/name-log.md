# The name log

## Problem

A start cost 7 to 8 µs per relay, against a bound of about 1 µs, and a v1 reroute sent each name twice. The table had a bit set per route, live set
and link, and each start caused several reviews of its origin. A study's prototype of a log, together with observers on event loops, had 47% less CPU time
for a cold table and 52% less for starts. It had no gates, siblings or expiry, and was wrong across restarts.

## Options

| Option | Outcome |
| --- | --- |
| Ordinals that the origin assigns, as in the study | Not built. They do not cross a relay of 7e914c8 or an external one, so those names would need a second table. |
| A log that each adapter writes | Not built. A publication would be in several logs, and a move between them would repeat all names. |
| **A log per origin in the order of arrival, with IDs on the wire** | Built. A new parent lists known names by ID, in 1 to 3 bytes each. v2 keeps its ALPN. |
| A claim per peer and entry | Not built. An entry keeps its best claim, and a peer repeats the others on request, which costs a round trip. |
| Records without any pointer | Only the entries, details, index and names have none. The record of 32 bytes points to its origin, so that callers keep a pointer with methods. |
| A negotiated form of the unconfirmed mark | Not built. 7e914c8 would not forward it. |

v1 wraps the v2 messages that have no names in ANNOUNCEs. Strict alternation still needs one bit per publication and v1 link.

## Results

The log made reroutes cheap. It did not make starts measurably cheaper, and it made the code larger: 5,667 lines in `claims` and `names`, against about 4,760 before.

| Measurement | Before | After |
| --- | --- | --- |
| Latest start of `TestLateStartsPassTheReroutesOfARollingRestart`; 6 s without restarts | 21.6 s | 6.6 s |
| `BenchmarkMesh`, ns per start, v1 / v2; one run, before the prefetching | 1,058 / 888 | 1,032 / 828 |
| The same, ns per end | 334 / 312 | 497 / 535 |
| 80 relays on 5 shared cores, built-in client stack: relays' CPU s until the table is loaded; 7e914c8 had 16.4 and 15.4 | 15.1; 15.0 | 15.2; 16.2 |
| The same, starts beside ends over the floor; 7e914c8 had 4.0 and 3.4 | 3.0; 2.3 | 2.4; 2.7 |
| The same, median RSS in MiB; 7e914c8 had 36 and 37 | 40; 41 | 41; 41 |

With the default client stack, one such run had 18.2 s and 3.8 times the floor.

These are single runs of a `production` shortened to 12 s, with 600 relays on 32 virtual EPYC cores, the built-in client stack and the new forwarding of stamps.
The current build's runs waited 17 to 45 s for their virtual CPUs, and that of 7e914c8 for 0.3 s.

| Run | Cold, s | Ends | Ends beside starts | Starts | Steady cores | False ends |
| --- | --- | --- | --- | --- | --- | --- |
| `regional`, 7e914c8 | 5.0 | 1.8 | 2.8 | 6.2 | 11.2 | 0 |
| `regional` | 7.2 | 2.6 | 3.8 | 8.2 | 9.0 | 0 |
| Rounds 8 times and windows 4 times as large; not kept | 4.8 | 2.3 | 7.5 | 10.8 | 9.6 | 0 |
| Also without pauses; not kept | 4.7 | 2.3 | 8.5 | 11.4 | 10.4 | 0 |
| `deep`, a quarter of standbys | 13.5 | 2.4 | 2.8 | 8.6 | 17.7 | 1,255,996 |
| Larger rounds and windows | 11.3 | 2.4 | 4.2 | 9.3 | 18.8 | 726,612 |
| Also without pauses | 16.1 | 2.5 | 3.4 | 7.3 | 18.7 | 1,314,520 |

With larger rounds, 748 relays of `production-1000` on `tiered` had no table after 60 s.

The wrong guess was that the table dominates. The old one already took 1 µs per name in large blocks. In a profile of the load of `deep`, reading and writing claims
took 17% of the relays' samples and reviews 13%. Without any storm, that mesh and the lab used 22 of the 32 cores.

Holding a start until all newer IDs have their names was considered for the false ends, and not built: the newer publisher can start after the older one is announced.

[Where a storm's time goes](storm-cost.md) continues from here.

## Bugs that schedules found

- A cursor passed an entry without a route before its origin was marked as changed, so the later claim was never sent.
- A cursor was rewound while ends were deferred, which left a route at the peer for good.
- An empty backlog kept an unused route for probes.

## Schedules that still fail

Run them with `go test -tags release ./internal/sim -run TestRandomSchedules -schedules 1 -examples 0` and these arguments. None has been traced.

| Arguments | Violation | On a commit before the log |
| --- | --- | --- |
| `-family late-end -seed 930003607 -build new` | A start after 3.08 s | Passes |
| `-family moves -seed 940000467`, and 940000840 | An extra restart | Pass |

That commit also lacks later changes of stamps and moves, so a pass there does not show that the log is the cause. Both schedules of moves have a relay of 7e914c8.
The seeds 940017968, 972003214 and 940002314 (`detour`) [now pass](standbys-and-hubs-under-load.md#schedules).
