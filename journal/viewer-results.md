# When a viewer may skip, and where it starts

## Problem

Testers and a review found six ways in which `Subscribe` returned nil without frames, with an idle handler. Three had one cause: the maximum
latency counted time that was not the viewer's. Two had another: the start was whatever the answer said, however late that came.
The media simulation exempted both kinds.

## Skips

| Option | Outcome |
| --- | --- |
| Stop the clock in each state that holds frames back: muted, behind a predecessor, undecided | Not built. Each further state would be another silent loss. |
| Skip only if the consumer has been busy for the maximum latency without a break | Chosen. A consumer that finds nothing to take restarts the clock, whatever held the frames back. |
| Let the client refuse a relay's skip after a silence | Not built. It would work with relays of 0.4, but a track that a higher priority starves is silent too, and would be requested again until it expires. |
| Let the relay count only the time in which the link was the cause | Chosen. The scheduler already knew a flow's wait for turns, net of its wait for the network. |
| Use the host's signal for a shortage of CPU time instead | Rejected. It is on for minutes on a shared host, where slow viewers would get errors instead of skips. |

A paused process has no turn to measure, so the node also has a clock that omits each interval in which its work was overdue by 0.25 s.
The review's reproduction of a stalled relay and the test of a slow link used the same switch of the fixture. The state machine cannot tell them apart, so the driver now does.

## The start after a late answer

| Option | Outcome |
| --- | --- |
| Report the difference as a skip | Rejected: the result would still be nil. |
| Request all retained groups | Exact only within the retention, and each late join would pull 15 s of media through a mesh that is already late. |
| Estimate the group from the log's mean rate | Wrong for bursty tracks, without a sign of it. |
| Send the query's age | The time in a socket buffer or in retransmissions is not in it. |
| Ask again, with the time of the call as an age of the log | Chosen. Each estimate of a log's start is late, so the error is towards earlier frames. |

The second query needs no capability. It uses a field that version 0.4 ignores and forwards, and the reply uses one that 0.4 leaves at 0 and that only the asker gets.
A node that gets 0 answers from the arrival times of its own cache if it can. Otherwise the viewer estimates the group from the mean rate, rounds towards earlier frames, and reports `unverified`.
The first version reported `unknown` there, which [failed calls that had every frame](bugs/late-answer-false-errors.md).
Below 1 s the answer counts as timely, as it does for a relay of 0.3: without that limit each join would take two round trips.

## What the simulation found next

The checker lost its three exemptions, and the decision when a call ends moved into `internal/media/outcome`, so that the simulation runs it.
With pauses and refusals, 58 of the first 100,000 schedules had a violation. They showed these mistakes of the design above:

| Mistake | Correction |
| --- | --- |
| Only stopped logs were linked, so a completed one was missed. | A log names any predecessor. |
| A writer that had evicted the due group answered with the one before its oldest. A cache still had that one, so the result was complete. | It answers 0. |
| A muted log interrupted its successor again and again, because a slow handler never finished the replay. | No object interrupts twice. |
| The question for a previous log that had expired stayed unanswered once its publisher had exited, which gave an error. | The origin refuses it. |
| A stopped log asked for its successor although a later cursor was reading that, and got the one after it. | It does not ask. |
| A previous log took the later ones for its predecessors, and one of those ended the call. | Only the first answer finishes earlier logs. |
| A reported loss was requested again after a move, skipped for a slow handler, and so forgotten. That was older than this design. | It stays until its records arrive. |
| A failure settled the muted logs before it, which gave avoidable errors. | Its result overtakes theirs instead. |

## Cost

Three alternating runs of each, against d9f5f8de on four cores of a shared host. They include the other changes to the frame path of that day.

| Measure | Before | After |
| --- | --- | --- |
| `bench edge small`, µs per frame | 31.5 (29.8-32.5) | 30.2 (29.5-31.1) |
| `bench edge video`, µs per frame | 71.3 (68.7-84.8) | 76.1 (74.6-79.6) |
| `BenchmarkFanOut`, 1 viewer, ns per viewer and frame | 740 (720-783) | 778 (705-837) |
| The same with 10,000 viewers | 471 (459-496) | 494 (470-551) |
| `BenchmarkJoinAndLeave` beside 10,000 viewers, µs | 23.7 (23.3-27.9) | 34.5 (27.4-37.3) |

## Left open

A viewer whose name stays announced cannot tell a stalled route from an idle track. A query for the head every 15 s would show it,
but 2 million idle subscriptions would send 133,000 queries a second towards their publishers. It was not built. The result is true once the name ends.
