# How a writer learns of a takeover

## Problem

`Shutdown` must fail if a takeover has kept frames from a viewer, and must not if each such viewer has returned for them.
The writer inferred both from subscriptions: a CANCEL of a relay's last viewer set the error, and a new reader cleared it. Subscriptions are shared and outlast failed routes, so they say nothing about one viewer.
[Two corrections of that inference](bugs/shutdown-misjudges-a-takeover.md) had failed.

A new check in the media simulation compares each writer's result with the Go viewers that have stopped before its last object. It failed in 297 of 5,600 schedules.

## Options

| Option | Outcome |
| --- | --- |
| The origin reports that its publication is hidden | Not built. Viewers that learn of a takeover after the last frame get every frame, so each quick handover would fail. |
| Each relay forwards each displaced CANCEL at once | Not built. A fault loses it, the end of the log overtakes it, and version 0.4 does not forward it. |
| **The query for the head is the notice** | Chosen. A viewer stops only at an answer to that query, so the writer has the notice first, on any route. It is already repeated and rerouted, and 0.4 forwards its unused field. |

| Who revokes | Outcome |
| --- | --- |
| Any viewer that returns | One that misses the failback loses frames silently. |
| Only the same viewer | Exact, but no two queries merge: each of 100,000 viewers would reach the publisher. |
| One of a fixed number of IDs per viewer | Bounded, but even two viewers can collide. |
| The same viewer, with 16 shared IDs beyond 256 notices | Chosen first, and [replaced](#large-audiences). A large audience gets no false error, and up to 256 clients are exact. Beyond that, a shared revocation can also match one of the first 256. [A client has one notice](bugs/viewers-of-one-client-revoke-another-notice.md) for all its viewers. |

The resume digest was the first choice for the ID, but a relay clears it in a client's query. It also replaces the origin of a `via` that it knows, so the notice's ID is in the other half.
A revocation names a log that does not exist, because a cache answers any query for an ended one.

## What the simulation found

| Step | False confirmations in 5,600 schedules |
| --- | --- |
| Before | 297 |
| Revoke when the log is found again | 39. The completion of the successor ended the call before the viewer had read on. |
| Revoke when the consumer takes the start | 6. A finished viewer passed only the late rest, up to the old head. |
| Not for a finished viewer, unless it has the log's end | 5 in 80,000. In the three that were traced, the log was the announced one and another log had completed the call. That is no takeover, so the check omits it. |

A relay that was overloaded refused a revocation, which is therefore repeated. The limit for a client's own queries at first also applied to those that a publisher receives, which shared IDs from the 17th viewer on.

## Result and cost

One soak with many takeovers, of 110 s and 620 calls of `Shutdown`, had one report, against 49 in 1,401 calls before. Its viewer had returned, and was cancelled by the harness 70 ms later, before it had all frames.

`Shutdown` failed there 3 times although the viewers got every frame in the end. In two of them, a viewer was still stopped when the call returned, or the publisher was cut off and its answer to a notice was probably lost. The third was not traced.
The simulation counts such errors together with those of small caches: 17 before, and 24 after, in 5,600 schedules. With 0.3 on half of the links they rose from 81 to 186 in 20,000 schedules, on other seeds and together with the longer wait for an assumed head.
One cause is a notice that crosses only current relays, and a revocation that meets an adapter. Letting any resumption from 0.3 revoke it would bring the false confirmations back. The frame path is unchanged.

The check failed in 4 of 200,000 new schedules. In two, a viewer had taken a restart of its own publisher for a takeover, and was then refused; it gets an error. In the other two, another log had completed the call, which the check does not recognize once the name has ended.

Plain subscribers, viewers of 0.4 and those behind an adapter send no notice, so the earlier inference remains for them.

## Large audiences

With shared IDs, one returning client revoked the notices of others, so `Shutdown` succeeded although a viewer had not returned. Only the last option was built.

| Option | Outcome |
| --- | --- |
| No merging | Exact, but each client's notice and revocation reach the publisher. |
| A sum of the members' IDs in each merged query | It needs no state at relays, but a client asks twice under one ID, which would count twice. |
| Keep the shared IDs, and hold back their revocations at the edge | Two edges use the same IDs, so one still hides the other's viewer. |
| **A node gives the merged notice a new ID, and remembers its members** | Chosen. The writer's node merges likewise, so relays of 0.4 need not. A node remembers at most 262,144 members, for 60 s. |

Each limit and each lost state now errs towards a needless failure, which ranks below a false confirmation. The case that remains is a merged viewer that returns through another relay.

## Why two values are not negotiated

The rule is that a new meaning of a message is negotiated. The notices and [the maximum latency of two hours](bugs/confirmation-of-expired-ordered-groups.md) depart from it, as a model tester noted.

| Value | With negotiation | Decision |
| --- | --- | --- |
| Notice, revocation and withdrawal | A node would clear them towards 0.4, so one such relay on the route would bring the false success back. With an origin, a transit and an edge of 0.4, and a viewer that is cut off before the failback, `Shutdown` now fails, and succeeded before the notices (one run each). | Kept, for that protection |
| Two hours | It would lose nothing, because a relay of 0.4 does not pass the value on. But the first and the last hop are client sessions, which have no capabilities: they would need a second protocol name on each of three transports. A capability for peer links alone would leave the departure. | Kept, as too large a change for a value that is an ordinary preference to 0.4 |

By reading 0.4: it ignores `via` in a query for the head, refuses the log of a revocation as absent, skips nothing within two hours, and itself sends at most 5 s.
A relay of 0.4 without a route searches its peers for the log of a revocation, in vain. The tester's runs with 0.4 in each of five positions closed no session, and had no new false result.
