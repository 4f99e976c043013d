# A `Watch` at an isolated relay ended its names, although a fallback had them

- **Found by** a model tester, in two soaks.
- **How it showed:** About 4.2 s after its relay had lost its links, a `Watch` ended all names of other origins, and started them again at the fallback.
- **Cause:** The client asked for its relay's state every 5 s, and then [waited 6 s for the publishers](client-stays-at-an-unusable-relay.md). It thus left 7 to 12 s after the cut.
- **Fix:** It also asks once when a view has fresh leases of at most one origin, and a name whose lease is 3 s old. If the relay is isolated, it leaves at once, for a relay that has runs.
  The fallback then still announces the isolated relay's own names, and is about to end them. So a publication stays with the previous session until the next relay has heard its publisher after the move.
- **Wrong guess:** That a view which serves only `Subscribe` needs no such rule. It followed the fallback, and lost the frames of a publisher that stayed. It now requests leases if it begins during the overlap.
- **Regressions,** found by a model tester: such a view followed the fallback to the standby of a winner that the isolated relay still delivered, and its leases delayed a takeover. An older publisher now waits too, and only a `Watch` holds a takeover.
- **Result:** On processes with round trips of 2 to 200 ms, 20 of 20 watchers restarted a name before, and 0 of 40 after.
- **Rejected:** Asking every second costs a stream per client and second. Asking at each check while a lease is stale would repeat that for all viewers of a crashed origin.
- **Tests:** `TestWatchThatLeavesAnIsolatedRelayKeepsRemoteAndLocalNames`, `TestWatchThatLeavesAnIsolatedRelayKeepsTheFramesOfAPublisherThatStays`, `TestSubscribeThatLeavesAnIsolatedRelayKeepsItsWinner`.
- **Cost:** With a fallback, four checks of the leases per second, and one stream when a watched origin fails. Watchers move in cuts from about 2.7 s on. After a move, a name changes its session up to 1 s later.
- **Limit:** The move and the fallback's table must fit into about 1.5 s. A view that serves only `Subscribe` has no leases, so such a client still leaves after 7 to 12 s.
