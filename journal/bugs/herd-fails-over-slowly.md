# A herd of publishers that fails over loses names

- **Found by** two model testers. It is open, and `TestFailoverWhoseNamesOutlastTheLeaseEndsNothing` is its expected failure.
- **How it shows:** 400 publishers of 150 names fail over after a crash, with six watchers and churn, on four cores that they share with four relays. Every build has false ends.
  In three alternating runs, the relays had 34,000 to 57,000 at 1d862ffd, against 0 to 28,000 before it.

## Where the time goes

These figures come from one run of a build that logs its counters at each tick.

| After the crash | The next relay |
| --- | --- |
| Until 2 s | The clients wait for their timeout. |
| 2 to 3 s | It completes the handshakes, and has read 13,000 names. |
| 3 to 4.5 s | It reads the other 43,000. Input, the core and the watchers' tables hold its mutex for about 90% of the time. |
| 3.7 s | Its ticks are 9 ms late, so it shortens the leases by 0.75 s, and 28,000 expire. |
| Until 5.8 s | That burst of ends pauses its bulk work, which delays the restarts. |

In some runs a transit relay pauses its bulk work for a further 3 s, and its starts are 6 s late. By reading, the pause holds the moves' claims,
so the names that end meanwhile can only expire there, and count as the next burst.

## Tried

The first guess was that a session with over 4 KiB of first input waits for its admission. After a wait of 250 ms its names need a ping, which held up to 117 of the 400 sessions for a tick.
No variant was better, so none was kept. The runs vary more than the variants do, and do not confirm that this wait is a regression.

| Variant | Runs | False ends at the next relay | Runs in which a transit relay still lacked 1,000 changes after 8 s |
| --- | --- | --- | --- |
| Unchanged | 4 | 0 to 40,000 | 0 |
| No wait for admission | 4 | 0 to 23,000 | 1 |
| No ping after that wait | 3 | 25,000 to 29,000 | 2 |
| Unchanged, with two watchers | 4 | 9,000 to 33,000 | 0 |
| The first start counts as evidence from its arrival, with two watchers | 4 | 13,000 to 21,000 | 2 |

To defer only from 16 KiB made no clear difference either: 309,000 to 356,000 false ends at all observers, against 260,000 to 384,000, and 204,000 to 353,000 at 175739a4.
One run without the wait had one reappearance in a `Watch`, 0.21 s after the publisher's end, which was not traced.

Two designs were not built. A client could dial its fallback after 1 s of silence, which takes the handshakes out of the lease, but adds them whenever a relay is only slow.
One mark for all names of a run would make a move independent of the table's size, but needs a new message, and the names that have ended meanwhile.
