# The cost of live sets and stamps

## Problem

In [an uneven storm](where-the-time-goes.md) of 600 relays, reading live sets took 8.4 core-seconds, applying them 8.3 and writing them 3.7, of the relays' 86.
The cold table cost a quarter more than in 0.4, and steady operation seemed to. The aim was a half to a third. **In a storm that was missed:** the three take 15.6.

All runs are `uneven-storm` on 32 cores under `perf record -a`, one per build, with the seed 5203 on `tiered` and 5204 on `deep`. A storm is its first 4 s.
Other changes landed between the runs, so only the functions and counters that are named belong to a change. The counters are from a scratch build, per relay and second.

## The regression since 0.4

The suspects were expedited stamps, `DoubtOutdatedMembers` and the ages of members. The last two took about 0.1 core-seconds. The cause was [the takeover's gap](takeover-gap.md):
each takeover now sets a gate at every relay, and a gate expedited its origin for 3 s, and 1.25 s more at each parent. That is 17 stamps where one is needed.
Each was an urgent message on every link of the tree, took all other new stamps along, and turned the stamp rounds on.

| Cold table, core-seconds | 0.4 | Before | After |
| --- | --- | --- | --- |
| `readStamps` | 1.7 | 5.0 | 1.9 |
| `sendStamps` | 1.0 | 2.2 | 1.1 |

The lab's steady phase is the first 3 s after the cold table, so most of its "regression" was the tail of the 500 takeovers of that table. On `tiered` one pair of runs did not show it at all.

## One stamp per gate

| Option | Outcome |
| --- | --- |
| End a relay's own expediting once its evidence is 1 s past the gate, at the sender alone | Not built. By calculation it halves the stamps. The receiver of an expedite request cannot tell a gate from an aging lease, which needs them all. |
| A negotiated request for one stamp, and expediting for a gate that lasts 750 ms | Built. In a cold table most gates last that long: 157 sets a second were expedited, and the urgent messages stayed at 110. |
| The same, but expediting only after 500 ms without a stamp | Stamps that just miss a heartbeat have such gaps. 6 sets a second in a storm still caused 60 urgent messages. |
| **No expediting at all: a second request after 1 s, for a slow publisher** | Chosen. The existing rule for stalled stamps covers a broken tree. |

| `tiered` | Before | Third option |
| --- | --- | --- |
| Stamps that were expedited, in the worst second of the cold table; after a storm | 832; 746 | 68; 39 |
| Urgent messages in the three seconds after the cold table | 90, 42, 13 | 23, 3, 0 |
| The relays' cores in those seconds, with the other changes of that day | 7.1 to 7.7 | 4.2, and 4.8 with the fourth |
| `readStamps` in a storm, core-seconds | 2.5 | 1.4 |
| A takeover's gap in a storm: p50, p99, ms | 456, 1,356 | 464, 1,203 |

A long path still expedites, because the second request leaves up to a tick late. With the limit at 250 ms, most gates on `deep` did so. At 500 ms, its expedited stamps in the worst second of the cold table fell from 1,098 to 190,
its steady cores from 10.1 to 8.5, and the cold table's CPU time from 234 to 187 s, with equal gaps and an equal storm. Without a limit no schedule fails, but 1,500 of `slow-standby` have 66 more restarts, of 40,504, and 5% more control bytes.

Four details decide whether the one stamp suffices:

- **Its time is on the requester's clock.** A first version converted it on arrival. The allowance for drift then dated the stamp 25 µs before the gate, and the start waited a tick.
  For the same reason a transit relay repeats a request that it has forwarded within 1 ms, since its parent dates no stamp later than its last output.
- **It is its item's base time.** Ages are rounded up to 4 ms, and a stamp is often capped at exactly the time of the request.
- **The origin still confirms its contested publications for 1.25 s.** A request is also what tells it that [a gate exists](bugs/delayed-end-passes-a-distant-gate.md).
- **The first request for a set is not throttled,** for the same reason. Later ones, as from the 94 children of a gateway, share a message every 25 ms.

## The path of a version

A spread storm has 1.3 changes per version, so each relay takes 9,000 versions of 600 sets in random order. By source line, even the dense arrays of 5 to 24 KB missed the cache at each visit:
600 processes share 32 MiB of it, and a batch of 100 versions seldom touches a line twice. The cost is the number of misses that do not overlap, at about 130 ns each.

| Change | Core-seconds in a storm |
| --- | --- |
| One log for the versions of all sets, and a set's hot fields in two cache lines | Logging from 1.0 to 0.5, and prefetching from 2.0 to 1.4. But `queueVersion` rose from 0.5 to 1.2, since the prefetch no longer loaded the evidence. |
| Items are parsed once, and short loops without branches load a batch. A link has one array for its sets, not three. | Reading versions from 4.7 to 3.3, and `AppendChanges` from 1.2 to 0.8. That run had no duplicates on half of the links, which flatters both: the final one has 3.6 and 1.0. |
| A search tries the last member first. | `findPosition` from 1.7 to 1.6, which is within the noise |

A wrong guess was that the old prefetch pass overlapped its misses. It parsed an item between two loads and branched on each, and was the relays' most expensive function.

## Duplicates outside the tree

A relay reads each version 2.3 times. To bound the gain, one run sent none outside the tree on the links of a random half of the edges, without any report in their place.
Those 283 edges took 53.0 ± 0.9 ms in the storm, and the other 291 took 54.4 ± 1.0. **Not built:** reports would cost most of that again, and each end behind a failed link would wait about a second instead of 100 ms.

Also not built: fewer versions at the origin. One origin has an event every 120 ms in this storm, so a delay that joins them would exceed what it saves.

## What remains

| Core-seconds in a storm | Before | After | What is left |
| --- | --- | --- | --- |
| `handleItems` | 8.4 | 5.1 | Versions 3.6, which is 0.7 µs each, and stamps 1.1 |
| `ApplyLiveSets` | 8.3 | 7.5 | The ends themselves 2.3. The rest is their prefetch, the search of members and the listener. |
| `writeControl` | 3.7 | 3.1 | Versions 1.0, the scan of all sets 0.5, and the transport |

In `production`, whose storm is at once and has 8 changes per version, the three took 3.3 of the relays' 14.7 core-seconds, in one run before the last two changes. No function of package `lease` had over 0.3 by itself.

An end is a chain of dependent misses: the set, four in its members, the publication, its name, its entry and its origin. An index by ID would remove three of them, for 8 bytes more per name and one more miss per start. It was not tried.

On `deep`, 50 urgent messages a second remain in steady operation, and 135 after a storm. They follow the rule for stalled stamps, which fires 0.2 and 7 times a second without a fault of the mesh.
Each relay defers a repeated request by up to 500 ms, so over 16 links one stall is expedited for seconds. That rule bridges broken trees, and was left as it is.

A host that runs one relay has no neighbors that evict its sets from the cache. That case was not measured.
