# Frames as a log

## The problem

In 20 minutes of ordinary faults on 18 relays of 7e914c8, the viewers of 80 of 9,667 broadcasts lost last frames without an error, and for 35 of
them `Subscribe` hung. 716 calls of `Shutdown` failed with nothing lost. The README listed 40 issues on frames. By root cause: content lost its
identity (9), an end or gap was inferred (8), delivery depended on the announcement (8), the start was not stated (4), acknowledgement was undefined (4), other (7).

`internal/forward` had 6,534 lines, 75 Boolean fields, 29 timer sites and 90 clock reads, and tested the kind of its neighbor in 124 places. No simulation covered it.
It promised every frame or an error. A receiver has three states, though: a frame exists, does not exist, or is unknown. So the code guessed.

## Options

| Option | Outcome |
| --- | --- |
| Keep patching | Each earlier fix added a flag or a timer, and 40 issues remained. |
| Newer client protocols | moq-lite-05 to 07 state ends and gaps. But 19 of the 22 issues with foreign software involve `moq-relay`, whose links speak 04, so they fix fewer than 3. |
| An immutable log with an accurate result | A model of 580 lines passed 1,000,000 schedules. Chosen. |

The model's first draft failed about 4% of its schedules. Its fixes became rules here: an answer states that an end exists, an end replaces a head,
a log that is announced again reopens its cursor, an answer lists earlier publications, and an ended log is offered to both origins of a move.
If any relay could acknowledge, it had 6.7 times as many unknown results after kills of origins, so only an origin of the log does.
A draining origin that waited 15 s, 3.5 s or not at all left 0.03%, 0.14% and 0.37% of true errors.

## Where the implementation departs from the model

| The model | Now | Why |
| --- | --- | --- |
| Three kinds of nodes | One `Node`, to which sessions, viewers and sources attach | A viewer is a cursor on its own node's cache, so skips, eviction and requests are written once. |
| A log outlives the idle periods of its producer | One log per call | Adapters need several logs per publication anyway, and a new viewer must not get the last group of a stopped call. |
| Viewers search later publications, which a restarted relay must learn | Relays search, and ask one neighbor a second | Routing then needs no new message, and a client no list. |
| A request's publication moves the route | Only the writer's own list does | Otherwise one viewer could redirect a log for all. |
| A replaced publisher fails if it wrote beyond a head that it answered | The last viewer's CANCEL states its head | A head query races with the query of a move, and would fail publishers that lost nothing. |

Control input only changes state and requests a review of the track, which derives all requests and results. Only records have a direct path.
That is simple, but a review visits every reader: 1.7 ms with 10,000 on a busy host. So reviews of such a track are 1 ms apart per 256 readers.
A viewer allocates nothing per object.

A relay now forwards a frame once it has all of it. That hid progress: a frame that needed over 15 s on a link made its viewers give up, so PROGRESS was added.

## What each rule gains

Violations in the same 14,000 schedules on the routing model, with one rule removed at a time. With all rules there were none, and 2,335 true errors.

| Rule removed | Violations | True errors |
| --- | --- | --- |
| Ask the writer for its head when an announcement ends | 10,488 silent losses, 205 hangs | 1,036 |
| Answer that only from a query sent afterwards | 2 silent losses | 2,354 |
| Start a young log at its first group | 491 silent losses | 2,324 |
| Follow a stopped log with the next | 121 silent losses | 2,099 |
| Finish a log whose publisher returns with another | 26 silent losses | 2,318 |
| Offer the retained ranges, not only the end | 383 avoidable errors | 4,442 |
| Repeat the offer | 3 avoidable errors | 2,339 |
| Search other publications | 3 avoidable errors, 1 leak | 2,367 |
| Ask the neighbors in that search | None | 2,353 |
| Fetch evicted records again | None | 3,256 |
| Fetch them a window at a time | None | 2,336 |
| Keep an expired group for a reader that is approaching it | None | 2,487 |

The window gains nothing in results. It is there so that a refetch does not evict its own records before they are sent; that traffic was not measured.

## Wrong guesses

| Guess | What showed it | Now |
| --- | --- | --- |
| An origin that forwarded no query knows that a publication had no log | An offer was lost with the session: 1 silent loss in 42,000 schedules | Only after a deliberate close |
| A writer without demand need hand over only its end | A viewer whose query was in flight got a false loss: 2 in 350,000 | It offers all |
| A refetch window can be counted in indices | It crawled through the 2^62 indices of a group's empty rest: a hang in 7% of the schedules with memory limits | It ends at the highest index seen |
| Routes towards one publication cannot loop for good | Two relays knew different publications of a log: 1 leak in 70,000 on the real core | A request under an unconfirmed publication ends after 15 s without progress |
| A viewer may stop at the head once its name ends | The soak: a publisher had moved to a publication that ended before it was announced. The checker had taken such frames as not due. | The Go package reads on while the writer answers, and the checker requires that |
| The frames of a takeover are not due if the producer has stopped | The simulation reported it, and the checker was wrongly relaxed. A fault test then showed that 7e914c8 reports this loss. | A log states its predecessor's last head |
| Range sets are small | 64 requests of 1,024 ranges made each review take 3.6 s | A request leaves 32 ranges: 1.5 ms |
| Eviction removes a group's first record | After a refetch it does not: 65% of a relay's CPU time with groups of 8,192 frames | Blocks of 128 records |

## The remaining trade-off

When a successor is ready and the old log is silent, a crash and a cut look the same. Waiting stalls every failover. Passing late frames
mixes two publications in one decoder. So the successor waits 0.5 s, and late frames were first reported as missing. In three soaks with 29,383 broadcasts that
discarded the last frames of 6. So the rest of a log that has ended now interrupts its successor once. Late frames of a log that continues are still reported as missing.

The estimate was 2,100 lines. The core has about 4,100 with comments, because the model had no cache, memory limits, skips, validation or order between logs.
