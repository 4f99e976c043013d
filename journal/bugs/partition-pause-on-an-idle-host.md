# Starts were late on an idle host before a partition expired

- **Found by** runs of `peak-region-cut`, `peak-origin-killed` and `peak-relays-paused`, with a log line per tick and relay.
- **How it showed:** 40 to 6,020 starts of the ordinary churn, published 1.7 to 2 s after the fault, took over 3 s. The median lateness of the relays was 0 ms.
- **Cause:** Before many leases expire, a relay paused for 1 s after each quantum. It estimated the duration of those ends from its peak lateness, which stemmed from the cold table 12 s earlier.
  The reviews of the lost origins filled the quanta, and a start waited up to 1 s at each hop.
- **Fix:** That pause needs a relay that is late now, on a host whose processors are saturated. Otherwise the pause follows the current lateness.
  A first fix asked for current lateness and a backlog of claims instead, and caused up to 144,562 stale names under overload.
- **Test:** `TestPauseBeforeAPartitionExpiresNeedsASaturatedHost`.
- **Cost:** [The decision](../ends-before-starts.md) has the runs under overload.
