# A drain and a restart left a gap for a publisher with one address

- **Found by** an earlier model audit, and an independent model tester of the operator's tools.
- **How it showed:** On a ring of eight the name was absent for 0.2 s or more. Without a restart, its end could take 4.95 of the promised 5 s.
- **Cause:** The wait for clients and the handover ran in turn, and took 3.7 s of the lease. The new live set then advanced one link per heartbeat, because relays take no parent while an origin's stamps have stopped, and the final version of the old set overtook it.
- **Fix:** The routes move during the wait for clients. A successor's live set is flooded at once, and the final version follows it by 0.5 s. Renewals stop after 150 ms instead of 400, which leaves 300 ms of the 5 s.
  A publisher 100 to 200 ms away still had a gap of 0.5 s, since its return takes longer than 0.5 s. The old set now keeps its whole lease if a peer reports the drain flag for this relay. Inferring the drain from the age of the last stamp also delayed the ends after a crash, and in a quarter of the restarts no such stamp arrives. A peer of de8415a may clear the flag before it reports it.
- **What did not work:** The shorter drain alone left a gap of 0.63 and 0.68 s. Stopping the stamps of other origins that early ended their names behind a draining gateway.
- **Test:** `TestPublisherTakesOverWithoutAGapAfterADrainAndARestart`, `TestDrainedPredecessorKeepsItsSetEvenIfNoStampOfItArrives`, `TestRestartLongAfterACrashEndsThePreviousBroadcastsBeforeTheirLease`, `TestShortDrainWaitsForClientsAndRoutesAtTheSameTime`.
- **Cost:** That drain takes 2.7 s. Subscribers that ignore GOAWAY get no new starts from 150 ms on, instead of 1.5 s. Once a publisher has returned, the other old broadcasts end later by the time to the first link. After a drain they end with their lease.
