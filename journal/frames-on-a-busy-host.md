# Frames on a busy host

## Problem

`TestFramesArriveExactlyDuringARollingUpgradeAndRollback` failed once in CI: its viewer had no frame for 30 s. The frame tests were therefore run
24 at a time on five busy cores, and with pauses (`SIGSTOP`) of 1 s or 3 s of the test and all its processes. That showed two defects of the product, one of version 0.3, and several of the tests.

## A moved log returned to its old origin

With a publisher of 0.3 and twelve drains of a ring of current relays, the viewer stalled for good in 3 of about 70 runs. A trace of all media messages showed the cause.

Such a publisher states no order of its publications, so a node takes the higher ID for the newer. Since clocks can disagree, it tried the other one
once the log had been silent for 1 s and all readers named that. The draining origin's peer loop had an idle copy of the log, which had been silent only because nobody had requested it.
At the first request under the old publication it reversed the order at once, and its answer passed that on as the writer's. The new origin then
requested the log from the old one. It knew of no alternative, so it never turned back.

| Option | Outcome |
| --- | --- |
| Count silence only since the move, and since the readers' requests | Built. Alone it would leave the same result after a pause of 1 s. |
| Let every node try any publication that its readers name | Not built. It would overrule a Go publisher's order on an idle track. |
| State in a log's description that its order is assumed | Built. The receiver sorts by ID and keeps its own alternative, so a wrong guess stays at one node. |

With both, 72 of 72 runs passed. That alone would be weak evidence, so `internal/media/location_test.go` has each cause.

## A backlog was cancelled while it was arriving

A relay kept its upstream for one lease after the route had gone. If the origin had exited, and a transit relay was sending the only copy of an ended log over a slow link,
the rest was lost, with an error. `TestLastFramesOnASlowLinkSurviveTheExitOfARelay` had less than a second to spare, and failed in 8 of 21 runs with pauses of 1 s.
The upstream of an ended log now stays until nothing has arrived for 15 s. That case then passed in 36 of 36 runs. A live log keeps the old timeout, because its subscription must follow the routes.

## Tests that assumed a steady host

| Test | Assumption | Now |
| --- | --- | --- |
| Those that complete a track and call `Shutdown` | The Producer returns within 5 to 50 ms of its signal. Otherwise the end is a departure, and the viewer rightly waits for a restart. | They wait for the Producer's context, or for its thread's exit. |
| `TestSlowLinkTowardsARelayDeliversWholeFrames` | Over 35 frames in 8 s. A busy host gave 7 to 34. | Over 35 frames once the link has carried the bytes of 80, for which it has 30 s. `TestLinkWithHalfOfTheRateIsUsedFromTheFirstSeconds` requires over 70 in 8 s of virtual time. |
| `TestDrainingTransitRelayDeliversWhileTheOtherRouteIsBehind` | Over 125 frames during the drain. Busy hosts gave 18 to 93. | Unchanged. A form relative to the frames written failed when a pause let the other route catch up, and exempting that case made it weaker. |
| `TestNewSubscriptionThatCrossesTheEndGetsNoEarlierCompletion` | The answer to a viewer takes less than the few milliseconds between an earlier end and its call. With a delay of 80 ms it took that end for its own in 4 of 4 runs. | The end precedes the call by 1 s, and its announcement still crosses the subscription. |
| Those with a publisher of 0.3 | Its `Shutdown` succeeds. After a pause of 3 s it failed in 4 of 4 controls with only 0.3. | That one error is accepted if the test has itself been paused. Every frame is still required once. |
| Six with a limit of 2 or 5 s | The host runs throughout | The limit applies to time without a pause of 1 s. |

## Schedules and soaks

1,215,000 new schedules from seed 600,000,000 had one violation, the leak below: 800,000 on model routing, 400,000 with continued moves, and 7,500 each on adapters and real routing.
The series of 20,000 behind 0.3 from seed 200,000 has 6 silent losses, each with the result unverified.

The soaks were shortened from 20 minutes, and their checker lets a move renew a broadcast. The runs of seed 302 were made in pairs at the same time.

| Build, seed | Publishers, cores, seconds | Longest timer delay | Broadcasts | False ends | Silent losses | Calls that hung |
| --- | --- | --- | --- | --- | --- | --- |
| Current, 302 | 150, 2, 200 | 0.09 s | 1,261 | 0 | 0 | 0 |
| 0.3, 302 | 150, 2, 200 | 0.10 s | 1,250 | 8 | 12 | 10 |
| Current, 404 | 60, shared, 200 | 0.21 s | 520 | 0 | 0 | 0 |
| Current, 405 | 60, shared, 200 | 0.16 s | 505 | 0 | 0 | 0 |
| Current, 302 | 150, 1, aborted after 115 | 4.0 s | 419 | 4,421 | 3 | 9 |
| 0.3, 302 | 150, 1, 170 | 1.1 s | 952 | 4,995 | 26 | 32 |
| Current, 401 | 60, shared, 420 | 3.4 s | 927 | 3,245 | 0 | 19 |
| Current, 403 | 60, shared, 420 | 2.7 s | 961 | 4,231 | 3 | 6 |

The first run also had one start that was up to 0.1 s late at four relays, and seed 404 had two errors without a missing frame.
Seeds 401 and 403 had three violations in their first 270 s, after which other work starved their cores, and the harness of seed 402 failed. Of the three silent losses of seed 403,
two were cancelled within 15 s of a frame, before a result was due. The third was cancelled after 17.5 s, and is unexplained.
**On one core both builds fail, and the current one fails worse:** twice the false ends per broadcast, and a harness that timed out. That is one pair of runs, and was not profiled.

## Open

- **Two relays can pass a REQUEST and its CANCEL back and forth for good,** if they disagree on the location of an adapter's log: `-run OnAdapters -schedules 1 -first-seed 602200092`.
  It costs about 30 messages a second and loses no frame. It is older than these changes. Each request is cancelled before `breakCycle` can time it out.
- **An origin of 0.3 reports groups as lost that its publisher still has.** Its first subscription to a publisher has no start group. If a subscriber asks for one before
  the publisher has answered, it counts those groups as requested, and never fetches them. With about five pauses of 3 s in four drains of relays of 0.3, current clients lost 5 to 31 frames in 6 of 30 runs, each with an error.
  In four, the viewer's resumption of the previous publication was served as one of the next. Naming the publication in it would prevent that, but makes a relay that has just started search for an ended one.
  Asking again from one group earlier would make the origin fetch them, but a transit relay repeats the report. Neither was built.
- **A completion just after a pause of 3 s** gave both clients `ErrDeliveryUnknown` in 1 of 128 mixes. The publisher had probably moved to a relay of 0.3 that nobody then subscribed at. It was not traced.
- **A viewer with every frame** got that error in one run, because relays of 0.3 had refused a publication that lasted for 3 s.
