# When an origin acknowledges an ended log

## Problem

A publisher may exit after the acknowledgement, so the origin then has the last guaranteed copy. Version 0.4 acknowledged unless a reader in the publisher's event loop had an evicted position pending.
With four loops, `publish` exited with 0 and 25,000 to 29,000 of 60,000 lines were lost ([the bug](bugs/origin-acknowledges-evicted-frames.md)).

The first guess was that only the pipe between loops was at fault, because the control with one loop passed. A test with the bottleneck on the viewer's link failed with one loop too: each relay takes records as fast as its link allows, evicts, and asks again.
Of 16 combinations of loops, ordering, bottleneck and speed, 14 failed. What a reader has pending therefore says nothing about what it will need.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Flow control in the pipe | It covers no relay downstream, and the slowest viewer of a loop would delay that loop's others. |
| A new message with the ranges that viewers still lack | Relays of 0.4 would send none, so silence would have to mean both "nothing" and "unknown". It needs a capability on links and a new client protocol. |
| Always wait until the subscribers have left | Each `Shutdown` would wait for the slowest of all viewers, although the origin usually has the whole log. |
| Evict acknowledged logs last | The memory limit stays exact, but a confirmed log can still be lost. |
| **Keep the log if possible, and otherwise keep the publisher** | Chosen |

## Design

- The end of a subscription is the only proof that a neighbor needs no more. Each version sends it, through any number of hops and loops.
- An origin that holds the whole log pins it until then, and acknowledges at once. That is the usual case, and costs no time. Pinned logs take at most a quarter of the cache, so slow viewers cannot displace live tracks.
- Otherwise it withholds the acknowledgement. Two existing fields bound the wait. A request without ranges reports progress: a viewer slower than 9 Mbit/s reads one refetched window of 16 MiB for over 15 s.
  A relay whose viewers all have a maximum latency states it, so one stalled viewer of live video fails no publisher.
- The origin has no timeout for the other subscribers. The publisher's 15 s without progress give `unknown`, which is all that anyone knows then.

## What remains

A checker of writers' results then found two more false confirmations in 30,000 schedules with small caches. A waiting origin expired the log until the rest fit its quarter, and an edge evicted groups of an ordered log that had expired upstream.
So an offered log does not expire.

Two rules were undone after a tester had tried them. An ordered log that had lost its start waited for its subscribers: that is every `publish` of over 15 s, which then failed after a signal if a viewer was 0.5 s away.
And every subscriber without a maximum latency kept the publisher: a client of 0.4 stays subscribed for a slow consumer and reports nothing, so `publish` failed although it printed every line.
Now only one that lacks records, or has reported readers that do, keeps it. A slow viewer behind a relay of 0.4 is therefore protected only if that relay refetches within 5 s.
The wait for an interrupted subscriber at first reported no progress, so a mere change of route gave `unknown`: 791 times in 100,000 schedules, and 15 with the reports.

Version 0.4 confirms a lost frame of an ordered log in 62 of 30,000 such schedules, and this design in 1. Two causes are known: a viewer's first request is still in flight at the acknowledgement, or an edge evicts groups that have expired upstream.

Expired groups of an unordered log do not count as evicted: each long track would wait for its viewers.
A viewer of an unordered track that is behind by more than the retention gets an error, and its publisher none. Counting that would let any viewer's outage, hours earlier, fail `Shutdown`.
