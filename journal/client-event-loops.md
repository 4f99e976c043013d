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
- The same code serves WebSocket and quic-go through `blockingAdapter`.
- Rare steps that wait keep a goroutine while they last: TLS, authentication, a request's header and admission, a listing. So does a session that has had a refusal.
- Ends are encoded once per prefix. Starts are still encoded per watcher, since gates, excluded hops and leases differ. A leased start is no longer decoded and encoded again.

`client-stack = "builtin"` selects the loops for the client port. It is off because the independent review has not accepted the stack for untrusted clients.
A trial that deleted the quic-go server, the stream gate and the setting removed 1,520 lines.

## Measurements

`go run ./bench edge announce sessions publishers`, one core, one trial per cell. Only the cells of one machine are comparable.

| | Storm p99, ms | KiB per connection | Cores for 2,000 idle publishers |
| --- | --- | --- | --- |
| Quiet machine: 7e914c8 | 1,049 | 86 | 0.44 |
| Quiet machine: builtin | 260 | 37 | 0.25 |
| Shared machine: builtin | 118 | 23.5 | 0.17 |
| Shared machine, later: 7e914c8 | 789 | 84 | 0.50 |
| Shared machine, later: quic-go with the event-driven session logic | 674 | 90 | 0.40 |

A ping with its answer takes 21 µs. 56% of that is system calls: `sendmmsg` 35%, which on loopback includes waking the client, and `epoll_wait` 15%.
Waking less often for acknowledgements was not tried. A handshake takes 0.7 ms, a third of it in `crypto/tls`, with a flat profile.

`edge reconnection --cores 8` (50,000 connections, 5,000 of them publishers) had no wrong answer in the last two runs. An earlier one timed out, untraced.
All had reconnected after 22 and 23 s, with 197,000 failed dials. The drain ends after 5 s, so watchers saw 19,000 and 26,000 restarts of publishers that were not back in time.
The relay used 0.7 idle cores and 1.2 GiB, and the storms' p99 was 0.7 to 1.0 s.

## Wrong answers

The tests take `RELAYMESH_CLIENT_STACK=builtin`. With quic-go they remain expected failures.

- **#61** passed 4 of 4 runs.
- **#60** still failed 5 of 5. The guess had been CPU time. A trace showed the pacer: acknowledgements waited in the socket during each stall, the smoothed round trip
  rose from 1 to 140 ms, and the relay sent about 100 packets per turn. Pacing by at most four times the least round trip passed 6 of 6.
- **Watchers that move at once** remain open. In `TestWatchersThatMoveTogetherSeeNoRestart` (tag `load`), 6,000 Go clients move to one core. It admitted
  1,550 in the first second and about 640 a second later. The last 865 came after their leases had expired, at 6.5 s.
  With quic-go 3,647 did, and the relay admitted only 4,725. That is one run each.
  Tried: a sixteenth of the CPU reserve per session, and retry times 0.7 ms apart instead of 1.25. Not tried: a drain that lasts while clients still leave, or a profile of the refusals.

## Defects that the review found

| Defect | Fix |
| --- | --- |
| Live output was one queue of watchers, so a tenant with 2,000 of them delayed another's starts by up to 6.5 s on a starved core. | Sessions take turns: at most 1.2 s. |
| Each round began with a scan, and one slow step of that used up the round. A live watcher had no output for 33 s. | The kind that begins a round alternates. |
| 20,000 forged Initial packets a second filled the backlog, and 20 of 21 other dials failed. | Dials that fail have a budget per address and per endpoint. |
| A TLS step that ended during a round was not followed up until the next event. | It counts as work of the loop. |
| An observer that panicked again while its connection was aborted ended the process. | The abort recovers too. |
