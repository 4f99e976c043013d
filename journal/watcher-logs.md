# Watchers read a shared log

**Problem.** Each start, move and end visited every watcher of its prefixes in the core's round. With 2,000 watchers, a table of 100,000 names was 200 million
visits under the relay's mutex, and another tenant had no frame for 20 s. Streams of moq-lite-06 and 07 also had a group each, because their encoders differ.

**Invariant.** A change costs the core's round the same for any number of watchers. All work per watcher happens in that watcher's turn, and its memory is bounded by the table.

## Options

| Option | Result |
| --- | --- |
| Budget the fan-out, and keep a queue per watcher | Not built. The backlog of all tenants would share one queue, and an end could not be applied before its fan-out. |
| A log of messages with a cursor per watcher | Not built. One stalled watcher keeps all churn, and a reused publication index makes an old end ambiguous once expired leases pass clean ends. |
| Compare a bit set per prefix with each watcher's | Not built. It loses the order of starts, and an end needs its name after the table has freed it. |
| **A log of references to announcements, without obsolete entries** | Chosen |

An *announcement* lasts from a start to its end, through moves, and has a slot that stays until each watcher that was sent the start has been sent the end.
A log entry names a slot and a change number, and is obsolete after the slot's next change. A name that starts and ends unseen thus leaves nothing. A move no longer touches
the encoders. Leased streams need each origin that a broadcast has left, so that log drops only repetitions.

## Figures

| | Before | After |
| --- | --- | --- |
| 2,000 watchers, 100,000 names: the other tenant's longest frame gap and start delay | 20.2 s and 19.3 s, with a false end | 0.1 s and under 0.1 s |
| 20,000 watchers, the table from a peer, then all of it ends | Not run | 0.4 s and 0.3 s |
| `BenchmarkWatchers`, 1,000 watchers: the core's round per start, and per end | 10 to 15 µs, 18 to 25 µs | 2 to 3 µs each, as with one watcher |
| The same: all work per start and watcher | 69 to 93 ns | 96 to 124 ns |
| The same per end and watcher | 19 to 26 ns | 46 to 61 ns |
| `BenchmarkMesh`, 40,000 names, one watcher: a start and an end, best of 12 | 700 and 790 ns | 790 and 880 ns |
| The same: heap per name | 220 bytes | 241 bytes |
| `bench edge announce`, four runs: storm p99 at narrow watchers, and at followers | 158 (157-188), 226 (223-324) ms | 138 (138-184), 239 (225-305) ms |
| `uneven-storm` with 50 relays on four cores, seven seeds: p99 of starts beside ends | 271 (249-302) ms | 287 (231-481) ms |
| The same: CPU time of that phase, and median RSS | 12.8 (12.1-13.1) s, 45 MiB | 12.9 (12.1-13.6) s, 47 MiB |

The host was shared, and single runs varied by a factor of two. Watchers no longer share the encoding of an end, which is the largest cost.
At first an end cost 200 to 300 ns more than before, in cache misses on its slot and later on its name. Both are now prefetched in batches.
