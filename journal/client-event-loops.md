# Clients on event loops

## Problem

With a connection per client, the last hop was the slowest part of a storm: 1,045 ms at 3,300 watchers on one core. 2,000 idle publishers took half a core.
A relay that ran for 3 ms in each 200 ended the names of 250 live publishers (#61), and was late with 20,000 ends (#60).
Over half of each profile was quic-go, and flat: channels, `select` and timers.

## Options

The first five rows are from the study of 7e914c8, in µs per viewer and frame.

| Option | Small frames | Video | Decision |
| --- | --- | --- | --- |
| 7e914c8 | 68 | 120 | |
| quic-go with `sendmmsg` across connections | 65 | 106 | Too little |
| quic-go without the stream gate | 66 | 97 | Unsafe |
| quic-go with non-blocking writes; with `GOGC=off` | 69; 65 | 131; 110 | No gain |
| The project's QUIC on one loop per core, with goroutines above it | 31 | 56 | The basis. It had a storm p99 of 355 ms, 41 KiB per connection and 0.32 cores for the publishers. |

## Design

- `transport/quicloop` is the one loop, for peers, clients and the lab. It has several sockets and handlers. With one core the client socket is on the peers' loop.
- Deadlines are in a tree of minima with 16 children. A heap would write to other connections at each update; that was not measured.
- Each loop has a `clientLoop`, which takes `Relay.mutex` once per round for announce input, pings, lease reports and watchers' output.
  Doing all of that on the peers' loop was rejected without a trial: the core would wait for the lock of each busy client loop.
- The same code serves WebSocket, whose streams report to an observer too. At first an adapter with two goroutines per stream did that.
- Rare steps that wait keep a goroutine while they last: TLS, authentication, a request's header and admission, a listing. So does a session that has had a refusal.
- Ends are encoded once per prefix. Starts are still encoded per watcher, since gates, excluded hops and leases differ. A leased start is no longer decoded and encoded again.

The loops were behind a setting, `client-stack = "builtin"`, until [the second review](client-quic-review.md) accepted them.
The commit "Serve all QUIC clients from the event loops" deleted that, the quic-go server and the stream gate: 1,500 lines.

## Measurements

`go run ./bench edge announce sessions publishers`, one core, one trial per cell. Only the cells of one machine are comparable.

| | Storm p99, ms | KiB per connection | Cores for 2,000 idle publishers |
| --- | --- | --- | --- |
| Quiet machine: 7e914c8 | 1,049 | 86 | 0.44 |
| Quiet machine: builtin | 260 | 37 | 0.25 |
| Shared machine: builtin | 118 | 23.5 | 0.17 |
| Shared machine, later: 7e914c8 | 789 | 84 | 0.50 |
| Shared machine, later: quic-go with the event-driven session logic | 674 | 90 | 0.40 |
| Benchmark machine beside other load, as the default (three trials) | 118 to 293 | 23.5 | 0.18 to 0.21 |

A ping with its answer takes 21 µs. 56% of that is system calls: `sendmmsg` 35%, which on loopback includes waking the client, and `epoll_wait` 15%.
A handshake takes 0.7 ms, a third of it in `crypto/tls`, with a flat profile.

`edge reconnection --cores 8` (50,000 connections, 5,000 of them publishers) had no wrong answer in the last two runs. An earlier one timed out, untraced.
All had reconnected after 22 and 23 s, with 197,000 failed dials. The drain ends after 5 s, so watchers saw 19,000 and 26,000 restarts of publishers that were not back in time.
The relay used 0.7 idle cores and 1.2 GiB, and the storms' p99 was 0.7 to 1.0 s.

## Wake-ups

| Step | 2,000 idle publishers, cores on a shared machine |
| --- | --- |
| A wake-up for each acknowledgement or two | 0.216 and 0.220 |
| The socket is read once per millisecond while it has many small packets | 0.189 and 0.201 |

Go's poller wakes a thread for each event of a descriptor, even if no goroutine waits, and also for each sent datagram. The socket therefore sits in an epoll instance of its own, in which it can be muted.
Sleeping in the loop would have been simpler, but keeps a processor from the peers' loop and from TCP.

Of the remaining time, 35% is `sendmmsg`, nearly half of that the delivery on loopback; 6% is `recvmmsg` and 12% the 1,200 wake-ups a second. The other half is spread over about 40 functions, none above 5%,
which looks like cache misses on 26 KiB per connection. The kernel's share alone is two thirds of the target. Half as many pings would meet it,
but would take 250 ms from the outage that every publisher may have, so that was rejected by reasoning.

A quiet relay on one core, with a publisher and three Go watchers, woke 18 times a second (7e914c8: 31): for its tick, for each 50 ms slot with a lease report, and for the acknowledgements of both.
Up to 256 sessions of a loop now report at the tick.

## Wrong answers

- **#61** passed 4 of 4 runs, and then 5 of 5 as an ordinary test.
- **#60** still failed 5 of 5. The guess had been CPU time. A trace showed the pacer: acknowledgements waited in the socket during each stall, the smoothed round trip
  rose from 1 to 140 ms, and the relay sent about 100 packets per turn. Pacing by at most four times the least round trip passed 6 of 6.
  On a busier machine it passed 10 of 19, so it stays an expected failure. The relay then sends 4,000 to 5,000 ends in a turn of 3 ms, and has six turns from the earliest expiry.
  The table's expiry takes 35% of that time before the first end leaves, and page faults take 24%.
- **Watchers that move at once** have [their own entry](departing-herds.md).

## Defects that the review found

| Defect | Fix |
| --- | --- |
| Live output was one queue of watchers, so a tenant with 2,000 of them delayed another's starts by up to 6.5 s on a starved core. | Sessions take turns: at most 1.2 s. |
| Each round began with a scan, and one slow step of that used up the round. A live watcher had no output for 33 s. | The kind that begins a round alternates. |
| 20,000 forged Initial packets a second filled the backlog, and 20 of 21 other dials failed. | Dials that fail have a budget per address and per endpoint. |
| A TLS step that ended during a round was not followed up until the next event. | It counts as work of the loop. |
| An observer that panicked again while its connection was aborted ended the process. | The abort recovers too. |
| While any client exhausted the loop's work budget, a publisher of tiny groups was charged a hundredfold too. | The surcharge applies only beyond 64 ns per byte, the cost of the smallest groups. |
| Forged Initial packets from 1,000 ports used up the budget of failed dials. | Under pressure a dial gets a Retry, which costs a third as much. Validated senders have their own budget, and each host a share. |
| A viewer without stream credit took 421 MiB and 66% of a core. The guess was the transport, but the profile showed groups that waited in the media driver. | A flow without credit takes no further group from the cache: 95 MiB and 6%. |
| A panic in a stream call or in a client's announcement work ended the process. | It ends the session. The core's round does not recover, since a restart is safer than a half-updated table. |
| The relay applied the Go package's idle timeout of 2 s, so an outage of 2.3 s ended a publisher's names. | At least 5 s, as in quic-go. |
