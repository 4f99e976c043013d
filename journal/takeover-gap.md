# A takeover has a gap

## Problem

A takeover ended and started a name in one step, on evidence from before that step. Both publishers could have left by then, which was the only wrong answer in most runs of 600 relays.
Until the takeover a relay has the same input whether or not they have left, so only a later answer can tell. Three rules gave some takeovers a gap, and guessed which ones needed it.

## Options

| Option | Result |
| --- | --- |
| A gap except at the two origins, which know their own publisher | Not built. An origin does not know of a silent departure: the recorded schedule of the old allowance has one relay. |
| **A gap in every takeover and replacement** | Chosen. It deleted the watchers' queue of restarts, the successors that passed no gate, the late takeovers' own gap and the rule for storms of ends. |
| Also start the newer publication as soon as the older one passes the gate | The gap at the older one's origin falls to a tick. But 63 of 3,000 `lost-end` schedules started a publication that its client had ended, against 1. Not kept. |

In a line with links of 20 ms the gap is 190 to 310 ms. It is the round trip to the new publisher, and the wait for its origin's next ping.

A model tester's case restarts a relay, and lets a new client publish its 3,000 names, which is a takeover. Version 0.4 passes it, because it wrote each end and start together. It now fails by design.
With 100, 1,000, 1,100 and 3,000 names the longest gap was 203, 256, 765 and 713 ms, in one run each. The step is the 400 ms that a subscriber gets for reading more than 1,024 ends.
Exempting takeovers from that was not built: both publishers can leave while those ends are being read, and the starts would be reappearances.

## What the gap broke

| Failure | Resolution |
| --- | --- |
| The origin withheld both publications until their confirmation. The older one then started again before a slow newer one, which took over again: 20 of 2,000 `slow-standby` schedules had an extra restart. | Both are held instead, and keep their leases. At the standby's timeout the newer one starts even without its confirmation, since the older one has shown that the name has a publisher. |
| A session with one takeover after another never left its first hold. | The held evidence follows the oldest hold that remains. |
| A reroute in the gap let the older publication start. | It waits for a takeover that has no route, too. |
| A viewer of 0.3 lost up to 7 frames without an error when its publisher moved from a relay of 0.3, in 3 of 3 runs. | Serving the newer publication in the gap was a wrong guess, and failed 2 of 2. Subscriptions now stay with the older one until the start, as they did before. |
| A relay of 0.3 withdrew the claim of a held standby that a second gate made silent (1 of 10,000 schedules). | It stays held. |

A foreign publisher's evidence is 1.75 s old, so its gap is at least that long. 3 of 8,000 `external-restarts` schedules now have a late start, where 4 had an extra restart.
The allowance `distant-standby` lost its example: 10,400 runs of that schedule, with 15 times of departure, did not need it. It is deleted.

The first version had a bug of its own, which a fault test showed in 10 of 40 runs. If the older publisher left during the gap at the origin, nothing asked the newer one again,
although that end was the gate of other relays. Any end during the gap is now a gate too. `TestAbortedTakeoverOfALargeTableDoesNotReappear` no longer accepts a start within 250 ms of its end.

A review of the change found that a block in the gap left the older publication served (`TestBlockDuringTheGapOfATakeoverEndsTheSubscriptions`).

## Cost

`BenchmarkMesh` on a busy host, alternately with d9f5f8de, in ns per relay and name: a start among 120 relays took 683 to 978 before and 912 to 930 after, and an end 525 to 752 and 707 to 768.
Those are three runs before and two after, and include the other changes of the core. Names with one publisher take no new path.

`production-uneven` with 60 relays on four cores of a busy host, and a standby for a quarter of its names, ran twice with each build, and once without the requests that accompany pings. No run had a violation.
The new build has all changes since d9f5f8de.

| Build | Preload | Its CPU time | CPU time of the steady phase |
| --- | --- | --- | --- |
| d9f5f8de | 3.0 and 3.3 s | 12.0 and 13.1 s | 7.0 and 7.4 s |
| With the gap | 4.2 and 5.3 s | 17.8 and 20.2 s | 10.2 and 10.7 s |
| The same without those requests | 5.7 s | 22.3 s | 8.8 s |

The cost was not profiled.
