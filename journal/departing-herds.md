# Herds that leave a draining relay

## Problem

A client that loses its session before it has another must end what it watches, and its own names end too. A drain lasted 5 s whatever the number of clients,
and a core accepts 600 to 1,000 a second. Of 6,000 Go watchers that moved to one core, 865 saw a restart (`TestWatchersThatMoveTogetherSeeNoRestart`, tag `load`).
With 50,000 connections (`go run ./bench edge reconnection --cores 8`), watchers saw 19,000 restarts of publishers that were not back in time.

## Options

| Option | Result |
| --- | --- |
| Cheaper handshakes | In the herd, TLS takes 32% of the core, sending 16% and refusals 11%; the rest is flat. Even twice the rate would only move the limit to another herd size. |
| A longer `drain-timeout` by default | It delays each drain of a relay with browsers, which ignore GOAWAY. |
| Wait before the routes are handed over | The Go package keeps its old session for 3 s, so at 1.5 s the relay cannot know whether anybody is leaving. |
| Wait after the handover | A run showed that such a relay still renews its publishers' names and learns new ones 10 s later. Chosen. |
| End the wait after a second with fewer than 100 departures | 2,926 restarts: no client arrived at the destination from 7 to 10 s. |
| 3 s after each 200 departures, and retransmitted dials keep their time to return | No such gap in eight runs. The 50,000 saw 11,380, 550 and 0 restarts, which fits the last clients of a herd, who have the longest backoff. |
| Near the end, a sixteenth of the remaining clients is enough | Chosen by reasoning. The 50,000 were not run again with it. |

The gap came from the schedule of refusals. A slow client repeats its Initial packets, and each repetition took another time to return, which nobody used.
It could also be admitted after its sender had given up, and then held a handshake's place for 10 s.

The wait ends after 28 s, within the 30 s that Kubernetes allows. A relay whose audience loses more than 67 viewers a second by itself also drains for that long.

## Result

| Run | Result |
| --- | --- |
| 6,000 watchers; the clients' process has its garbage collector | 2 of 5 runs without a restart. In one the whole process stalled for 2.3 s. In another, 8 sessions with the idle source timed out. The third was not traced. |
| The same without that collector during the move | 3 of 3 without a restart or a lost session. All have moved after 10 to 11 s. |

The test now turns that collector off, as the benchmarks do. On four shared cores the clients' process collapses in either case.

## Clients report their moves

The rules above guess from departures, which show 3 s late, and they send GOAWAY at a fixed rate. On eight cores the 6,000 watchers of `TestWatchersThatMoveTogetherSeeNoRestart` collapsed in 2 of 2 runs, with 72,393 and 93,680 ends.
Counters in the client showed how. GOAWAYs came at 1,640 a second, and about 1,000 moves finished. Each unanswered dial opened a further socket every 150 ms, and each client also dialed the cordoned relay.
After 3 s the process had 20,000 sockets, its timers were over 1 s late, and leases expired in sessions that were still open. Cancelled handshakes then filled the destination's 512 places for one host.

| Option | Result |
| --- | --- |
| Fewer probe sockets, and no dials of the draining relay | Not built. Either lowers the cost of a waiting client, but their number would still grow without a limit. |
| The next relays report their spare capacity over the peer links | Not built. It misses a client's own fallbacks, a load balancer, and a slow client. |
| A moving client proves itself in its first packet, and goes before new ones | Not built. The whole herd moves, so it gives no order. |
| The client only keeps the GOAWAY's stream open | Not built. A dead client, or a dead fallback, would prolong each small drain past 5 s. |
| **It writes a byte once another relay has answered, and resets the stream when it has finished. 256 moves are open at once.** | No end, all moved after 11 s, and 2,821 refused handshakes instead of over 21,000. Chosen. |

Version 0.4 resets that stream at once and never reads it, so each side works with the other as before, and the rules above remain for such clients and for other implementations.
The wait precedes the handover of routes, so a client that holds a drain for 24 s takes nothing from the publishers that stay.

The cost is time: a drain lasts as long as its slowest move, and up to 28 s if a Go client's only other relay stays full.

### Clients that report nothing

`go run ./bench edge reconnection --cores 8` has 50,000 plain clients, which got 13,700 GOAWAYs a second. The destination needed 2 ms for each, with the refusals.
All but browsers are now asked at one per 2.5 ms and core of the draining relay, which assumes that the next relays together are as large. Browsers ignore GOAWAY, so pacing them would only prolong a drain.

| Build, on 32 cores | Runs | All have moved after | Failed dials | Restarts at watchers | CPU of the destination |
| --- | --- | --- | --- | --- | --- |
| Before both changes, beside one other busy process | 1 | 22 s | 93,132 | 355,474 | 104 s |
| Publishers first, without a rate | 1 | Failed: a session was reset, with 8,192 unfinished handshakes at the destination | | | |
| **With the rate** | 2 | 15.7 and 15.8 s | 0 | 0 | 62 and 63 s |

The rate also applies if the clients have nowhere to go, so 6,000 of them prolong the drain of a relay of one core to about 15 s.
