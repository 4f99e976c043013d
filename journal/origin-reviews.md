# Reviews of origins

## Problem

Every event marked its origin, and one review then derived the origin's whole state in 16 steps. In `uneven-storm` at 600 relays (seed 5203, cd6d6e41) that
took 9.1 of the relays' 86 core-seconds in the storm's four seconds, and 8.8 in the cold table. A review cost about 4 µs, nearly all of it cache misses.

A build with counters gave the causes, per relay, in the six seconds around the storm (one run, 55 relays sampled):

| Cause | Count |
| --- | --- |
| All reviews | 5,279 |
| A wait for evidence polled at each timeout, which came every 50 ms | 1,609 |
| A lease in its last tick was reviewed at each of those timeouts | 981 |
| A stamp of an origin with a wait | 809 |
| A claim was overdue | 667 |
| A member of a live set changed its state, or followed its claim | 481 |

An origin with one silent publisher has a withdrawn route for 15 s. Each of its reviews then passed over the whole log in `reviewExpired` and twice in
`hasUnroutedEntry`. Its sweep, one second after the withdrawal, visited each tombstone of the storm.

## Changes

All are in 4c93e75b. The first four were measured in one run against one of the baseline, beside two changes of the transport. They are in different functions, so the profile
tells them apart in part. The last two are from a later run that also had batched wake-ups, in which the host was no longer saturated.

| Change | Core-seconds in the storm, before | After |
| --- | --- | --- |
| A wait polls only if a route was lost, or if its condition held from the start. A stamp checks only the waits. | `reviewWaits` 1.94 | 0.73 |
| With that: a lease gets one review, at its expiry, and a routed member's change gets none. | `isSelectable` and `reviewTree`, which each full review runs, 2.08 | 0.48 |
| A withdrawn route lists its entries. | `hasUnroutedEntry` 1.29 | 0.17 |
| `reviewExpired` skips a connected route without an expired entry. | 1.67 | Under 0.05 |
| Together | `reviewState` 9.07; in the cold table 8.82 | 2.60; 3.82 |
| A withdrawal sweeps only the routes without a peer. | `sweepPublications` 0.56 | 0.09 |
| A wait has the earliest stamp that can pass its gate, which includes the lag of a standby. Other waits are skipped without a visit of their publications. | `collectMetWaits` in the cold table 1.46 | 0.71 |

On that unsaturated host `reviewState` took 3.8, 4.2 and 4.5 core-seconds in three runs without these changes, and 1.06 in one with them. In the cold table it took 7.0 to 7.4, and 2.3.
Of the 1.06, waits have 0.33 and the deferred messages of ends 0.21. Of the 2.3, waits have 1.4.
The check for missing claims after each batch, `checkAwaitedClaims`, takes another 0.7.

`TestSilentPublisherCausesNoReviewPerTickOrStamp` and `TestStampThatEndsAWaitCausesNoFullReview` count the reviews.

## Wrong guesses, and what was left

- The waits of silent publishers were expected to be the polled ones. They are a sixth of the waits, and end when the origin withdraws the claim.
  The others were publications with a live member.
- Without the poll, a wait could miss a stamp that had arrived before it, behind a queued version of the live set. That was found by reading. Such a wait is checked in the same round.
- A mask with a bit for each of the 16 steps was not built. The steps depend on each other, and only the waits had events of their own in numbers.
- Overdue claims still cause a full review per timeout. They exist only while starts take over 750 ms.
- To load the records, names and details of 32 tombstones at a time gained nothing: 6.9 and 6.7 core-seconds for the sweeps after one storm, one run each.
  Their cost is spread over the index, the archive of gates, the live set and an allocation per name. 7e37c11b is a later attempt that covers more of those.
- All relays of a host free a storm's tombstones in the same second, 15 s later. A storm of ends at that moment took 2.4 to 2.7 times its floor, against 1.55.
  A random delay would only trade the size of that collision for its probability, and relays on their own hosts do not have it.
