# A drain outran the moves of its clients

- **Found by** the load test `TestWatchersThatMoveTogetherSeeNoRestart` (K17).
- **How it showed:** Most of 6,000 Go watchers saw their names end. A single client whose next relay was busy for 7 s lost its names too.
- **Cause:** GOAWAYs had a fixed rate, and the relay could not know that a client was still trying to move.
- **Fix:** [Clients report their moves](../departing-herds.md#clients-report-their-moves). The drain waits for them, and limits how many are in progress. Publishers go first, and clients that report nothing are asked at a rate that a relay of the same size can take.
- **Tests:** `TestDrainServesClientsWhoseNextRelayIsBusy`, `TestDrainAsksFurtherClientsOnlyAsMovesFinish`, `TestClientsThatReportNoMovesAreAskedAtTheRateOfTheCores`

A `Watch` also closed the draining relay's session 3 s after its last progress, so a name that reached the next relay later than that ended. It now keeps that session for as long as it has a name from it (`TestWatchKeepsADrainingRelayForANameThatReachesTheNextOneLate`).

A model tester found a regression in that: if the next relay crashed before it had sent the table, the client held the draining one to its limit, and missed all starts meanwhile.
A reconnection now releases each draining relay (`TestClientReleasesADrainingRelayOnceTheNextHasFailed`).
