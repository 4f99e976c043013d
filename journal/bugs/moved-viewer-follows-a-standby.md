# A viewer that moved left the winner for a standby

- **Found by** the soak with many takeovers on saturated cores, as one frame that was lost without an error.
- **How it showed:** A publisher took a name over at a relay that was cut off, and moved. Its viewer moved too, to a relay that was about 1 s behind and still announced the older publisher. The viewer took that for a takeover, and read the winner up to its head with the result `complete`. The winner wrote one more frame and left, so no failback fetched it.
- **Cause:** `Watch` holds the start of an older publication from its next relay, but only on a stream with leases, whose reports release it. The stream of a `Subscribe` without a `Watch` has none.
- **Fix:** Such a stream holds that start for 2 s. Releasing it with the winner's end as well was built first, and dropped: a silent previous relay then set no bound.
- **Test:** `TestSubscribeKeepsTheWinnerWhileItsNextRelayLacksTheTakeover`.
- **Cost:** If the winner leaves during the viewer's move or outage, its standby's frames begin 2 s later.
- **Limit:** A relay that lacks the takeover for longer still moves the viewer to the standby. The winner's later frames then fail its `Shutdown`, as after any takeover.
