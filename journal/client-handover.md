# Client hand-over, and a lease for Watch

All figures are from relay processes on loopback, three runs each, on a machine that other jobs kept busy.

## The drain

The release ended a draining relay's publications at once, but closed their sessions only at exit. A publisher learned last that
it had to move. In a triangle, with frames every 20 ms and a viewer at the third relay:

| Relay, client | Addresses | Name absent, SIGTERM | Freeze, SIGTERM | Freeze, SIGKILL |
| --- | --- | --- | --- | --- |
| Release, release | 2 | 0.76 to 0.77 s | 0.27 s | 2.3 to 2.5 s |
| New, release (ignores GOAWAY) | 2 | 7 to 14 ms | 0.51 to 0.52 s | 2.3 s |
| New, new | 2 | 0 | 30 to 34 ms | 2.3 to 2.4 s |
| Release, release | 1, restarted at once | 0.96 to 0.97 s | 0.48 to 0.49 s | 0.42 to 0.57 s |
| New, new | 1, restarted at once | 0.45 to 0.60 s | 0.53 to 0.61 s | 0.56 s |

Closing the publishers' sessions when their publications end gives the second row. Its freeze is the Go viewer's: after a clean
end it reads the old subscription for 0.5 s more. GOAWAY, and 3 s in which the client has both sessions, give the third row.
The new publication takes over before the old one ends, so there is no clean end to wait for.

**A publisher with one address was still worse off than after a kill**: its name was absent for half a second, against 30 ms. A kill
sends no end, and the lease hides the restart. The first version had 0.9 to 1.5 s. Two changes together removed most of that: the drain
no longer waits 0.5 s for the teardown of ended broadcasts, and the client does not take the cordon of its only relay for overload. With
the release's client, which has only the first change, 1.1 to 1.3 s became 0.54 to 0.63 s. The new routing core then took it to 1.7 s, because
a drain waited 1 s for peers to find another path to the draining relay itself. The table has the figures with that origin excluded.

The rest took four more changes. The figures are for one address and an immediate restart, in one to three runs each.

| Change, each on top of the last | Name absent: drain; kill | Freeze: drain; kill |
| --- | --- | --- |
| A drain serves the publishers that stay until its exit, and sends no end for them | 0.07 to 0.19 s; 0.01 to 0.07 s | 0.55 to 0.71 s; 0.55 to 0.67 s |
| A restarted relay ends its predecessor's publications only after 0.75 s | 0; 0 | 0.49 to 0.51 s; 0.53 s |
| A new publication does not wait for further evidence if the announced one has no route | 0; 0 | 0.24 s; 0.07 to 0.29 s |
| The Go client waits 50 to 100 ms before its first attempt, which was lost and repeated after 200 ms | 0; 0 | 0.10 to 0.13 s; 0.08 to 0.28 s |

The 0.75 s later became 0.5 s, so that the ends after a crash and restart stay within 1 s on long paths.

A publisher that never returns would now be announced until 6 s after SIGTERM, against 4.1 s after a kill. So a default drain stops renewing its
leases after 0.4 s, and the name ends at 4.6 s. That leaves a restart about 2 s at an edge, and 1 s at a transit relay whose peers have no other path.
In two such runs of nine, on a loaded machine and before the last three changes, the name was absent for 0.5 and 0.8 s.

The default wait is 1.5 s, because the whole drain must stay under 5 s and routes need 3 s. With 1,000 viewers and a fallback relay of
one core, the relay exited after 2.3 s, and 0 to 295 viewers had not moved and saw a restart (five runs). Viewers need no handover, so they now
get 5 ms each of the remaining time: exit after 4.7 s, and no restart or lost frame in three runs. Waiting the full 5 s always was
rejected: browsers ignore GOAWAY, so every small drain would take that long.

The admin server has no authentication, and the release invited operators to expose it. So it stays read-only unless `admin-write`
is set, and signals cordon a relay by default. Allowing writes from loopback was rejected, since a reverse proxy connects from there.

## Watch

Two faults have one cause: an announcement does not say how much of its lease is left.

| | Release | With lease reports |
| --- | --- | --- |
| End after the origin is killed, and the viewer's relay 1.9 s later | 6.0 to 6.1 s | 4.4 to 4.5 s |
| End after the publisher is paused, and the relay is killed 3.9 s later | 8.1 s (once 3.8) | 4.7 s |
| A live name is hidden after a lost route and a failover | 8.0 s | 0.51 s |

| Option | Result |
| --- | --- |
| A request for only those broadcasts whose publisher was heard after it | Fixes the hidden name only. A relay that fails just before an end still leaves the client stale. |
| One lease for the whole stream | One dead origin ages it to 4.5 s, and the client ends every name. |
| Reports on a stream of their own | A report can overtake the end that it no longer covers. |
| Reports that the relay dates, pushed by a timer | The client cannot tell their delay, so they do not prove "heard after my end". |
| **A lease per origin, in the announce stream, dated by the client's polls** | Chosen. |

The price was packets: 1,000 idle watchers took 24 to 31% of a core, against 11 to 14% with keep-alives alone. A poll every 450 ms, to
replace the keep-alive for certain, changed nothing (27%). A poll every second would leave too little of the lease for noticing a
silent relay and reconnecting. `Subscribe` reports no events, so it uses an ordinary stream and costs nothing more.

Rejecting a timer was a mistake: one clock reading dates all later reports. The relay now sends them by a timer, on a grid of 50 ms, and the client
sends a reading every 10 s. The two changes were not measured separately. Three alternating runs, 1,000 idle watchers, relay on one core:

| Release | Polls | Timer |
| --- | --- | --- |
| 16; 14; 16% | 23; 23; 18% | 17; 15; 16% |

The first lease per origin was the minimum over its publications. One silent publisher aged it to 4.55 s, the next report came up to 0.5 s later,
and the client ended all of the origin's broadcasts: 122 false ends in a calm mesh of 16. The origin's lease is now its best evidence, and each started
publication that lags gets its own. Above 256 of those, the origin's lease is 1 s older instead, so that a slow publisher with many names needs no list.
A report is also due when the oldest lease ends at the relay, since under overload a renewal can arrive just before that.

## A standby after a failover

A client that has seen a silent publication end can move to a relay that still announces it. It then lacks the name for up to 4.7 s although a standby is live.

| Option | Why not |
| --- | --- |
| Show the silent publication | It would reappear after its publisher has left, and promise 1 wins. |
| The relay replaces a silent publication by its standby at once | Every publisher that pauses for 1.25 s would cost all subscribers two restarts. |
| The relay announces the standby to that client alone | It needs a publication per watcher and name, and a way to name it in a subscription, which moq-lite-04 lacks. It is possible, but not compact. |

So it stays a known defect. No subscriber of that relay has frames meanwhile: the others see a name without frames, and this one sees no name.

## Admin queries

With 400,000 names on one core, the longest delay of a local start during five route lists:

| Version | Delay |
| --- | --- |
| Release: one scan and sort under the mutex | 299 to 520 ms |
| Steps of 512 records, sorted outside the mutex | 96 to 142 ms |
| The same, with a sleep after each millisecond | 15 to 24 ms |

I expected short steps to suffice. But the query always had a goroutine ready to run, so the scheduler polled the sockets only every 10 ms.

## The runbook

`TestViewersStayOnAirThroughTheRunbook`: a ring of four, 25 frames a second, publishers of both builds that every step disturbs.

| Longest freeze | Upgrade (stops the release) | Rollback (stops this build) |
| --- | --- | --- |
| Chromium, both transports and publishers | 313 to 387 ms | 87 to 163 ms |
| Go viewer and publisher of this build | 314 to 340 ms | 49 to 51 ms |
| Go viewer and publisher of the release | 294 to 329 ms | 536 to 548 ms |

With the drain that serves publishers until its exit, two runs had 316 to 413 ms in the upgrade. In the rollback the new Go publisher had 48 to 111 ms. The
release's, which ignores GOAWAY, had 413 to 469 ms at every viewer: better for Go viewers than before, and worse for Chromium.
