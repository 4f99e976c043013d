# One table start beside 2,000 watchers stalls the relay

**Found** by a model tester: while one session published 100,000 names to 2,000 watchers, another tenant's broadcast ended and had no frame for 15 s.

**Cause.** The core queued each change at each watcher in its own round, and those queues were charged to nobody. Announce requests that exclude a transit relay took the same path.

**Fix.** [Watchers read a shared log](../watcher-logs.md) in [turns by credential](../fair-turns.md), and their sessions are charged for what they hold.

**Tests.** `TestChangesTouchNoWatcherBeforeItsTurn` and `TestLogsOfAStalledWatcherAreBoundedByTheTable` in `internal/core/announce`; `TestOutputWaitsForLittleOfAHerd` in `internal/relay`.
