# Publisher pings made a starved relay's ends 20 s late (reduced, open)

- **Found by** an independent model tester of the clients' records.
- **How it showed:** A relay with 1.5% of a core and 400 idle publishers ended other relays' names after 28 to 46 s. With pings spread over 1.5 s it took 14 to 25 s.
- **Cause:** A ping takes about 50 µs, so 400 of them in 1.5 s need all of that relay's 14 ms a second. Each tick made hundreds of goroutines runnable, and the socket's reader waited behind them for up to 5 s.
  Both sides of each session then retransmitted, which sustained the backlog: the viewer's round trip reached 20 s.
- **Fix:** Probes wait for room in Go's run queue. A relay with 240 or more publishers that cannot probe them all within a lease stops, and resumes as its ticks become timely.
  The slowest end of three runs then took 8.6, 10.5 and 11.7 s, and that of the control 4.5 s.
- **Failed attempts:** Batches alone: 9 to 37 s in six runs. Reading the socket's backlog grouped by sender: 10 to 23 s in three. Twelve probes per tick: 19 s.
- **Test:** `TestProbesWaitForRoomInTheRunQueue`, `TestRelayThatCannotKeepItsLeasesStopsProbingUntilItsTicksAreTimely`.
- **Cost:** The relay's own names stay absent until its ticks are timely. In one run each with 1,500 publishers, 3 were missing 4 s after the load had ended, against none before.
- **Still open** (`TestStarvedRelayEndsManyNamesInTime` shows the kind): One garbage collection takes 40 to 50 ms of CPU time, which is 3 s there. With no probe at all from the first late tick, one run passed, at the price of all 400 local names.
