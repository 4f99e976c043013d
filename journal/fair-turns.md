# Fair turns on a client loop

**Problem.** A loop had one queue of input events, and each turn read 64 KiB. While 600 sessions published 2,500 names each, another tenant's few bytes waited 4 s for a cycle.
Ping answers count only once a session's input is read, since that may hold ends, so the tenant's broadcast ended. Output took turns by session, so a tenant got a share per session.

**Invariant.** A client waits for one bounded turn of each other busy credential, and a cycle of all turns stays far below a lease.

## Options

| Option | Result |
| --- | --- |
| Count ping answers in spite of a backlog | Rejected: an end in that backlog would be over 5 s late. |
| Turns by credential alone | Not enough by arithmetic: 600 tokens take 600 turns of 4 ms. Viewers usually have a token each. |
| A separate queue for streams that were idle | Not built. A herd's first turns are all in that queue. |
| **Turns by credential, whose size shrinks with the queue** | Chosen. A cycle takes about 0.1 s until turns reach their minimum. A lone stream keeps its 64 KiB. |

Equal turns are wrong for the herd itself: all its sessions would start a few names at once, and lose them while the rest of their input waits.
Holding the first names back until a session is drained would instead start 1.5 million names in one step. Long input of a session without broadcasts therefore waits for admission.
One admission per cycle is stable for any length of input, which alternating with the other turns is not.

A first start normally counts as evidence of its publisher. After a long wait for admission it does not, or a client that had crashed meanwhile would be announced for a lease.

The bytes of a turn do not bound its time if names have many publishers, so a turn also ends after 16,384 steps over siblings.
20 sessions with 1,000 watchers each first made the relay hold 1,037 MiB, mostly 32 KiB of unsent output per stream. A session's writers now share 1 MiB.

## Figures

| 600 sessions publish 1.5 million names | Before | After |
| --- | --- | --- |
| The other tenant's false ends | 1 | 0 |
| Its longest delay of a start, and of an end | 8.4 s, 4.6 s | 0.1 s, 0.2 s |
| False ends of 500,000 of the herd's own names | Not measured | 0 |

## What remains

Sessions that have broadcasts are never deferred. If their input exceeds what their share of the turns reads within a lease, their own names expire until it is read.
`TestBacklogOfStartsEndsNoBroadcastOfItsSession` is that expected failure. When each session of the herd above had one name beforehand, 26,938 of 500,000 watched names ended falsely in one run, and none of the other tenant.
Two fixes were designed and not built. A scan of the backlog for ends protects only input below the stream's window.
Parsing all input at once and queueing only its starts is general, but changes the order of refusals, echoes and announce IDs in four protocols.
