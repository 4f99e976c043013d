# Many clients made a starved relay's ends many seconds late (reduced)

- **Found by** an independent model tester of the clients' records.
- **How it showed:** A relay with 1.5% of a core and 400 idle publishers ended other relays' names after 28 to 46 s. With pings spread over 1.5 s it took 14 to 25 s.
- **Cause:** A ping takes about 50 µs, so 400 of them in 1.5 s need all of that relay's 14 ms a second. Each tick made hundreds of goroutines runnable, and the socket's reader waited behind them for up to 5 s.
  Both sides of each session then retransmitted, which sustained the backlog: the viewer's round trip reached 20 s.
- **Attempt that stays:** Probes wait for room in Go's run queue (`TestProbesWaitForRoomInTheRunQueue`), which also tells a stall from a lack of CPU time.
  It does not cure the case: variants of it took 9 to 37 s in six runs, and the final build 12.1 s in one. No cost was measured.
- **Attempt that was undone:** Stopping all probes once a round exceeds a lease, until the ticks are timely, gave 8.6 to 12.5 s in four runs. An independent model tester showed that occasional
  stalls then kept 90% of the live names missing for good. Resuming by the run queue instead gave 19.5 s.
- **Other failed attempts:** Reading the socket's backlog grouped by sender: 10 to 23 s in three runs. Twelve probes per tick: 19 s.
- **Still open** (`TestStarvedRelayEndsManyNamesInTime` shows the kind): One garbage collection takes 40 to 50 ms of CPU time, which is 3 s there. With no probe at all from the first late tick, one run passed, at the price of all 400 local names.

## The socket's reader

- **Cause:** The reader of the client socket read one packet per 100 µs of its last yield. That time included the wait for the operating system, so it read thousands of packets and woke every connection.
  The run queue held up to 580 goroutines, and an end waited for it several times.
- **Fix:** Only the CPU time of the yield counts, and the least turn is 16 packets instead of 64.
- **Result:** The slowest end took 4.74, 4.74 and 4.99 s, against 6.0, 13.3 and 17.8 s. With turns of 64 packets it took 5.5 s.
- **Test:** `TestTimeWithoutAProcessorDoesNotLengthenTheReadersTurn`.
- **Cost:** Two system calls per turn. The effect on the rate of media was not measured.
- **Still open:** The relay keeps the names of 80 publishers, but not of 150 or more (`TestStarvedRelayKeepsTheNamesOfManyPublishers`).
  One of three runs with 150 also ended 150 live names of another relay, and an end took 10 s. That was not traced; another run had no tick for 4 s as the shortage began.
