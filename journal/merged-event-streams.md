# `events` merges the streams of three relays

## The problem

The command followed one relay and changed to another when that failed. Testers broke this in seven ways: three kinds of relay without the table (20 of 20 false ends each),
a broadcast of 1 s that was lost, an end after 5.8 s, a return after 5.3 s, and 5,000 false ends after a webhook outage.
One stream cannot tell a crashed publisher from a partition of its own relay, and nobody records the changes while the command waits for a silent relay.

## Options

Only the last was built. The others were rejected by reasoning, so they have no numbers.

| Option | Why not |
| --- | --- |
| A better choice of one relay, by its links or its number of names | Two partitioned relays look healthy, and the gap at a change remains. |
| Every relay always keeps its changes, and the next one replays them | Every relay pays in each storm, and relays of 0.4 keep none. |
| Ask another relay before each `timeout` | It adds a request per name when an origin with thousands crashes, and does nothing for the gap. |
| A majority of three | Two relays in a partition would outvote the one that hears the publisher. |
| **The union of three** | Chosen |

A lease makes "live" evidence from any relay, while "absent" may only be a partition. So one stream keeps a name, and a `departure`, which only the origin causes, ends it at once.
Three streams leave two while one is replaced. They are spread over the list, and a replacement is first sought at an origin that only the lost relay had reached.

## What the union needs

- **A silent relay must not keep a name.** A lease ends after 4.55 s, which leaves 450 ms. Heartbeats every 500 ms cannot show silence in that time, so the command asks for one every 100 ms. A relay of 0.4 ignores that.
- **A late stream must not repeat a broadcast.** A gate of 5 s follows each end. A stream that lags the others by 2 s, judged by the times of its events, does not count.
- **The streams must not wait for the webhook.** Their order would be lost, so the backlog has moved from the relay into the command.
- **A search must end soon.** With a head start of 100 ms each, 600 silent candidates kept the command from its only relay for a minute. Cancelling a search at the loss of a stream did not help, since the next was as long. The head start now shrinks.
- **Absence without an end is weak.** It waits for three streams, or for 3 s.

With real processes, the end that had taken 5.8 s took 4.53 s, in one run.

## What it costs

Four relays, the publishers and the command shared three cores. Each figure is the range of three alternating runs with 40,000 names.

| | One stream | Three streams |
| --- | --- | --- |
| Last start printed | 0.56 to 0.66 s | 0.97 to 1.00 s |
| Last end printed | 0.51 to 0.55 s | 0.89 to 0.95 s |
| CPU time of the command | 1.0 to 1.2 s | 2.6 to 2.8 s |
| Its peak memory | 51 to 52 MB | 90 to 91 MB |

With one name, an end took 6 ms instead of 2 ms, and the command used 0.2 s of CPU time in 11 s instead of 0.01 s, in one run each.

## Requests that are applied late

A sequence number in the body would need a clock or a file to survive a restart, and would not help the backends that exist. Waiting for a request that has timed out would delay every end behind a dead connection.
A new snapshot after each late success would swamp a backend that is already slow. The command therefore repeats only the affected names, and the documented handler uses the two headers that requests already have.
