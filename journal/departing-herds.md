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
