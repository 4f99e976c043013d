# Viewers, bytes and history

## Problem

With two viewers of one broadcast at two relays, nothing gave its audience. Egress was one counter per relay, no log named a viewer, and 14 s after an end even the origin said `unknown`.
`moq-relay` has statistics per broadcast and an HTTP event per session, and moqx an access log.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where are bytes counted? | In the media driver, when the transport takes a payload. Every protocol passes there. | Where a frame is queued: an expired group would count. Stream bytes: headers alone exceed 1% of a small frame. |
| Which counter? | One per session and name, summed at a query | One per broadcast, which all client loops would write for each frame |
| Sessions with many names | Finished names leave in a `names` record from 256 on | A cap, which loses billable bytes; or none, which a client could grow |
| Ended sessions | Seven periods of 10 minutes and 1 MiB each, with the overflow reported | Totals since the start, which need a record for every name ever watched |
| Who keeps history? | The origin keeps departures, and every relay the other outcomes. `routes` merges them. | Everything everywhere. That is a hash and 48 bytes per end at each relay in a storm, and only the origin knows the publisher anyway. |
| Start times | Decoded from the publication ID | A record per start |
| Names in the history | A 64-bit hash | The table's strings, each of which would keep a chunk of 32 KiB alive |

Moves were first kept only at the origin. A trial showed the mistake: a move usually follows a drain, so the only relay that knew of it had just exited.

Counted bytes include those in flight when a session ends. In a 21 s session on a starved host that was 1.11% ([figures](fleet-checks.md)). Counting acknowledged bytes instead would miss those whose acknowledgement the close overtakes,
and still include frames that the client's transport had and its application did not.

A crash loses the records of open sessions. Periodic records would bound that, at the price of a timer and a visit of each session. They are not built.
