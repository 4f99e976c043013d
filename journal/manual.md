# The manual

## Problem

At a87bc222 the README and the users' pages had 168 KB. A trial as an operator (real video, a secured mesh, an upgrade) found no ffmpeg or player example, no way to size a gateway, and a headline comparison with BIRD instead of the relay that a user would otherwise run.
The pages mixed tasks with design, thresholds and the figures of five builds, and named releases by commit.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| Design text in the users' pages | Deleting it: it has formats that no other page has. | docs/track-log.md, docs/borders.md and docs/simulation.md |
| 35 known issues, and an aim of 15 | Dropping the rare ones, or calling them conditions | One entry per symptom in the README, and every case in docs/known-issues.md. The count fell by merging, not by fixes. |
| The player | A page that loads `@moq/watch` from a CDN: it could not be tested, and its version would drift. | `examples/player`, with a lock file. esbuild's server exits when its input closes, so the README runs it in the foreground. |
| Planning figures | The measured capacities, which are of loopback | Half of them. That factor is a judgement, not a measurement. |

## Figures

| Table of docs/performance.md | Commit | Note |
| --- | --- | --- |
| One relay | 8bc34e90 | Three rounds. One search of `moq-relay` for video ended at 171 viewers, with 39% of its core in use. |
| WebTransport and 8 cores | 0dad8933 | |
| Meshes compared | 037544b3 | Three rounds on a quiet machine |
| Real video | 93233ce7 | Three rounds on two cores, at a load average of 80 to 160 on 32. The script is that of the operator's trial. A run at dbf29825 had freezes of 1.5, 14.8 and 2.2 s at a crash. |
| 600 relays | 60efa066 | Seeds 7101 to 7103, in alternation with d9f5f8de. [The table before it](earlier-figures.md#600-relays-with-version-04) was of 07e88e04, with the seeds 32001 to 32003. |
| On many hosts | 8ff1cb0e | The run of 1,000 relays without faults is of ff27bcb3. These builds, like 037544b3, 93233ce7 and 07e88e04, had the rule for handshakes of 42965c3e, which was reverted afterwards. |
| Memory per name, in docs/sizing.md | b6a63026 | `bench growth 12x40000 12x200000` on two busy cores: a median RSS of 41 and 89 MiB with half v1, and 40 and 77 MiB with all v2. The larger mixed run failed its check both times there, the second time with 89,538 late starts. |

Three rounds of both tables of one relay ran at 037544b3 too, but a mistake in the filter of their output lost the figures. One earlier trial at 5cf50f3b had these, for relaymesh and `moq-relay`:
763 and 420 viewers of video, 4,208 and 1,879 of small frames, 3.95 and 1.45 Gbit/s, a storm's p99 of 144 and 2,792 ms, 6,300 and 1,317 subscriptions, 23.6 and 92.3 KiB, 0.189 and 0 idle cores, and 1,126 and 898 new connections per core-second.
So the ratio for video was 1.8 in that trial, and 2.2 in the table.

`bench moq` now runs `moq-relay` 0.17.10 instead of 0.14.12. It is far better in a mesh: [that version](peer-comparison.md#against-moq-relay) took 15 s for the ends, with 3,718 reappearances, and 3.6 s for the cold table, where the two are now level.
[earlier-figures.md](earlier-figures.md) has all that the manual published before.

## Why each condition exists

These are the conditions of docs/guarantees.md as they stood at a87bc222, with their arguments. Condition 3 has since been removed, so each later one has a number that is lower by 1 there.
A model reviewer checked the last seven again for version 0.5. In today's numbers, 9 holds, 8, 11 and 13 hold in part, and 7, 10 and 12 are not shown to be necessary: K97 to K102 of [the bug outcomes](bug-outcomes.md).

1. **The promises hold at a running relay.** A paused relay can send nothing, so it sends its overdue ends when it resumes, and has 1 s for them. After a pause of 2 s or more
   it first waits for new evidence, before any lease expires: 0.1 ms per publication, and at most 400 ms of that second, or 800 ms behind a long link or on a busy host. That wait is a choice: without it, the real ends would queue behind those of all the live broadcasts.
   A client cannot tell a paused relay from a dead one, and needs a timeout of its own. The Go package has one that keeps the 5 s at relays of this version.
2. **Delivery to the subscriber takes time, and a relay cannot take back what it has sent.** A lease leaves 400 ms of the 5 s for delivery, and almost none after a one-way cut that heals.
   If an unreachable publisher returns and leaves again while its end is in transit, the subscriber sees one more start and end. A start that a relay sent just before a pause can arrive after the pause, followed by its end.
3. **A takeover is a restart, not a reappearance.** It ends and starts a name in one step. It can therefore arrive just after both publishers have left, while their departures are in transit: the relay has the same input as if they had stayed. Once a name has been absent, it starts only on later evidence. After a partition of up to 15 s, a takeover waits for such evidence too.
4. **The 5 s of an unreachable publisher run from the last evidence that could get through.** If a path returns just after a silent departure that the origin has not noticed yet, they run from that departure.
   If a one-way cut begins during the 5 s, they run from the cut, because a relay cannot tell a delayed answer from a slow round trip. Neither case extends the 5 s after a departure.
5. **Promise 2 is about the name, not about its newest publisher.** While an older publication is announced, a newer one waits to take over.
   Otherwise a partition that heals would cause one restart for each publication behind it, against promise 3.
6. **A link that delivers nothing does not work,** whether the cause is heavy loss, a stalled stream or a draining relay. If it is the only path and stays silent for a lease, promise 1 requires an
   end, and promise 2 a new start when it delivers again. Each such outage is a real route change.
7. **A distant standby can cost one more restart.** When the newest of three publications ends, promise 1 lets the second start only on new evidence. If that has not arrived
   after 2.75 s, promise 2 requires the start of the oldest, which the second then replaces. This happens only if the round trips of the path and the publisher add up to 2 s or more.
8. **An end that waits in its client counts from its arrival at the origin.** While other packets arrive, that client looks like one that has not ended. This does not cover an end that is lost during a one-way cut.
9. **After a gate, the 3 s run from the client's confirmation.** A publisher must answer further announce requests, and list only the names that it has. One that refuses them, or ignores one for 15 s after it was sent, is closed.
   Until it answers, a client whose end was lost sends the same packets as one that still has the name. Promise 1 forbids the start of the first, and wins.
10. **A WebSocket publisher's outage lasts until TCP delivers again,** and its first pong must arrive within a lease. Otherwise its names restart.
11. **Two overlapping processes of a relay count as its crash and its return.** Each can cause a restart.
12. **A name that is published again just after its end needs three times the path's delay,** and a ping. That exceeds 3 s on paths of about 0.9 s.
13. **The 3 s cover only about two lost packets while the only path reconnects.** A new link needs five round trips until its first claim. With a round trip of 0.2 s, each loss adds 0.3 to 0.7 s.
14. **A new process with the same credential and hop ID is a move until its frames show otherwise.** Within the lease of a crashed one, it sends the same announcement as a publisher that has reconnected.
    Without a viewer there is no frame to compare, so its name does not restart.

Three allowances of the simulation cannot be avoided:

- **`one-way-cut`.** A relay that resumes after the cut answers packets from before it. To the receiver that equals a slow answer on a link that works, which must renew the lease. It learns
  of the cut only by a timeout, like that of a short cut, which must end nothing.
- **`flapping`.** A relay that hears nothing from an origin for a lease must end its names, and must start them when the only path delivers again. The checker counts one fault where the link had several outages.
- **`distant-standby`.** The second publication must not start without evidence from after the end, which takes the round trips of its path and its publisher. If those leave nothing of the 3 s, either the oldest starts first or the name is late.

## Rules that left the manual

A user cannot act on these thresholds. They held at a87bc222.

### Admission and memory

Established sessions come first. A relay refuses a handshake, before any TLS work, in these cases:

- It has used more than 90% of its cores for a second, or its work has been waiting for a core for half a second. Under lasting load the limit is 85%,
  less 5% for each 16,000 sessions per core, or each 1,000 over WebSocket. With fewer than 256 sessions per core it still admits 50 a second.
  If it only waits for a core, as on a busy host, it also admits one QUIC handshake per 3 ms of its own CPU time.
- 1,024 connections per core have no session yet, or half as many from one host. UDP and TCP count separately.
- Its live memory exceeds 55% of `max-memory-mib`.
- Its publishers or watchers take all the time that they may.

If all sessions used their full allowance of streams and unread data, they would exceed any relay's memory. From 65% of `max-memory-mib` a relay therefore closes
the sessions that hold the most in waiting streams, unread data, watched prefixes and announcements that they do not read. Only if no session holds much, and memory still grows or fragmentation keeps it above 72%, does it close
others: the newest first, of the credential that has the most. From 76% it also holds back requests, and drops packets of more than 256 bytes, which clients send again. That spares publishers whose frames it keeps reading.
While it refuses sessions, it also refuses further names of a credential whose broadcasts take an eighth of that memory.

A client that reconnects after an outage leaves a dead session behind. Before a session's first refusal for a limit of its credential, the relay therefore pings up to 64 earlier sessions of
that credential which count towards it, those of the same host first, and closes the ones that stay silent for 3 s. The request waits for that.

Every relay holds every publication of the mesh, so give all relays the same `max-broadcasts`, and size it at twice the peak of
live publications, standbys included. One credential cannot fill a table that has room for 2,250 names per relay:

- At each relay it has a guaranteed share of 1,000 broadcasts.
- Beyond that, a relay accepts a start only while the free room exceeds the credential's broadcasts there, and a reserve: 1,000 per relay plus a twentieth of the table, at most half of it.
  It refuses the rest with the reason `table-share`. A takeover of a name with one publication needs no room.
- Several relays can give away the same room at once. If less than a twentieth is then free, each ends and refuses the starts of the
  last 4.55 s that exceeded a guaranteed share. The table can be full until those ends arrive.

`max-broadcasts`: Live publications in the routing table, at most 4,194,304. The second one of a name and expired ones do not count, up to a total of four times the limit. Up to as many ended ones are remembered for 15 s.

| Reason | Code | Cause |
| --- | --- | --- |
| `cpu_shed` | 7 | Older subscriptions have used all CPU time for 1.5 s. The relay serves the oldest subscriptions first, so only the newest are shed. It never sheds a subscription of another relay. |
| `cpu` | 7 | The track has shed a subscriber in the last 0.25 s. |
| `memory` | 7 | Tracks and subscriptions take three quarters of `max-cache-mib`. |
| `duplicate_limit` | 11 | The session has 1,024 subscriptions to this track, or a Go client 64 queries and requests for it. |
| `session_limit` | 11 | The session has reached its limit, which is 250,000 for another relay. A Go client's calls for one track count once. |
| `upstream_limit` | 11 | The next relay or the publisher speaks moq-lite, and has allowed no further stream for 1 s. |

`max-cache-mib` covers:

| Memory | Amount |
| --- | --- |
| Track | 22 KiB, and 3 KiB for 15 s after its last subscriber |
| Subscription | 12 KiB, or 4 KiB for a current relay or Go client |
| Cached frames | Twice their size, for the garbage between collections. They keep at least an eighth of the limit. |
| Incomplete frames and unread output | At most a quarter of the limit, or 48 MiB if that is more. Beyond that, the relay closes the largest session of the credential that holds the most, with code 11. |

40,000 broadcasts of 4 tracks therefore need 7 GiB, which is within the default on a host of 16 GiB. A full cache evicts from the largest logs of the
tenant that has the most bytes; a tenant is the first segment of a name. What a subscriber needs of that is fetched again.
While `max-memory-mib` is exhausted, the relay keeps reading the frames of publishers, up to 1 MiB of unread input per credential.

A relay understands the error codes of both older and current moq-dev software. It sends the current stream codes, such as 54 for
no route, to external relays. To clients and peers it sends the older ones, such as 30, which every release understands.

### Drains

1. It cordons itself, sends GOAWAY to every client, and waits up to `drain-timeout` (1.5 s) for them to leave. It serves them meanwhile. With publishers and round trips of over 0.4 s, it waits only down to half of the default, so that their leases outlast a restart.
2. It hands its routes over, and forwards frames until its peers have moved their subscriptions. Without publishers, it also delivers the last frames of those that have left. If publishers stay and `drain-timeout` is at most the default, the routes begin to move after 150 ms, and subscriptions get at most 0.75 s more than the routes.
3. It closes the remaining sessions and exits. With hundreds of clients it first uses the rest of the 5 s, so that more viewers can move.
   It goes on serving a herd that is still leaving: for 3 s after each 200 departures, or fewer near the end, and up to 28 s in all.
   Without publishers it also stays that long for a subscriber that is still receiving an ended track of which it has the only copy.

Set `public-address` at each relay that clients can reach directly. While it is `ready`, it offers that address to its peers. A relay without one, such as a gateway, passes on
the offers of up to 16 of its peers, so the edges of a region learn of each other. A drain names these destinations in turn, as far as they are within 20 ms of round trip of the nearest.
`relaymesh status` lists them under `drains to`.

Clients get GOAWAY 5 ms apart, or closer if time is short. Publishers get it within the first half of `drain-timeout`. The others share the whole drain: 10,000 viewers
leave over 3.7 s by default, and over half of a longer `drain-timeout`.

### The Go client

- It tries all of its addresses within 750 ms, and likewise those of one host name. It resolves the name again at each attempt, and uses the last
  result if the DNS server fails or takes over 250 ms. The first resolution may take 15 s, and a handshake 3 s.
- One address can be a load balancer. Each attempt has a new source port, and while one is unanswered the client probes from another port every 150 ms.
- When its relay drains, the client stays until another relay has accepted it, and then until 3 s after
  its names have moved in both directions. A viewer sees no restart, and loses and repeats no frame.
- A reconnection within 2 s causes no event for the names that the next relay repeats within their lease. From 1,024 names on it also requests their
  IDs alone, which take a few bytes each and keep them live until a slow table has arrived. A relay of 7e914c8 does not serve that.
- It uses the announce stream of a covering `Watch` until a call of that handler takes 5 s. One further stream then serves the prefix.
- `publish` starts a group after a second, 8,192 lines or 4 MiB.

### Events

The next relay can be behind the last one. After a change of relays the command therefore holds a start that would undo an end of the last 5 s, and an end that would undo a start of the last 3 s,
until that time is over. The change thus causes no reappearance and no false end. If the last relay was wrong, because only it had lost an origin, the name returns up to 5.5 s after its end.
