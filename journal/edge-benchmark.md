# A benchmark of the edge

## Problem

The lab puts 5,000 subscribers on one connection, so it hides the last hop. `bench sessions` had a connection per client, but measured
one load of relaymesh alone, on half of the machine. A prototype generator showed 1,045 ms for a storm at 3,300 watchers on one core,
but only counted what arrived.

## Options

| Generator | For | Against |
| --- | --- | --- |
| The Go package | What users run | It filters announcements and frames, and so hides wrong answers. Not built. |
| **A minimal moq-lite-04 client on quic-go** | The same bytes for relaymesh and moq-relay, and a QUIC stack that the relay's own does not share | 2 to 3 times the relay's CPU time in handshakes |
| The project's own QUIC | Cheaper | Both ends would share their mistakes. Not built. |

Each trial is a process, pinned apart from the relay, which collects no garbage below 1 GiB per core.

## First results

One trial each on a quiet 32-core machine, with the cases side by side in 28 and 34 s. The second build is f9fdc1e8 with `client-stack = builtin`.

| One core | Prototype, 7e914c8 | 7e914c8 | f9fdc1e8 |
| --- | --- | --- | --- |
| Storm p99 at 3,300 watchers, ms | 1,045 | 1,049 | 260 |
| Viewers of small frames, in coarse steps | 1,728 | 1,261 | 2,270 |
| Viewers of video, in coarse steps | 240 | 332 | 869 |
| KiB per connection | 83 | 86 | 37 |
| Gateway, Gbit per core-second | 1.32 | 1.52 | 1.71 |
| Cores for 2,000 idle publishers | 0.53 | 0.44 | 0.25 |

## What failed

- **Steps by CPU time.** The capacity search first grew by up to 1.8 times while the relay had idle time, on the guess that latency fails only near saturation.
  It fails at half a core already: the last passing steps of small frames used 0.65 and 0.50 cores. On 8 cores both builds passed 5,600 viewers and failed the next step.
  The search now steps back down by 10%.
- **50,000 connections** failed on both builds in that series: 7e914c8 with a false end, and f9fdc1e8 by not finishing in 100 s. The phase was not recorded, and the cause is not traced.
  One later trial on another machine, with the event-driven session logic, passed: 21.7 s to reconnect, 197,796 failed dials, 18,740 restarts, and storms with a p99 of 743 and 946 ms.
  Its generator reached 22 of 24 GiB, so continuous collection in the generator may explain the failures. The limit now ends with the first collection.
- moq-relay refuses a port that another process of it uses on any address, so trials that run side by side need different ports.
