# Starts take over 3 s at the hop limit, after two faults, or during a reconnection

- **Found by** the simulation, and an earlier model audit.
- **How it showed:** Starts took 3 to 4.7 s.
- **Fixed:** A relay that announced a name without a route ignored the request of its own supplier, whose stream was stalled. It now asks its other peers.
  The seed 43418372 failed with 8 of 100 seeds, and now with 0 of 200 (`TestRelayWithoutARouteSeeksOneForItsSupplier`). No cost was measured.

These cases are open. Their schedules are in `internal/sim/testdata/late-starts`.

| Expected failure | Cause | Attempt |
| --- | --- | --- |
| `TestStartAtTheHopLimitIsTimely` | The claim, the request for fewest hops and the new claim each cross a path of almost 1 s. | A request from 12 hops on cured two of three schedules. It was dropped, because it overrides link costs and backup links on routes that are within the limit. |
| `TestStartAfterTwoSilentFailuresIsTimely` | A relay with an overdue probe asks its peers, but they are its descendants and have no other route until the link is suspended. | None. The request would have to pass down the whole branch, which adds load when relays are late. |
| `TestStartAfterACutOfALongPathThroughTheReleaseIsTimely` | The gate needs a round trip of 1.8 s. The schedule passes with current relays only. | None |
| `TestStartDuringALossyReconnectionIsTimely` | Several packets of the handshake are lost. | None |
