# A starved relay's heartbeat restarted an ended name at `relaymesh events`

- **Found by** a model tester's soak, with 300 busy loops on the relays' core.
- **How it showed:** 8 names started again 5.03 s after their `timeout`, and after their publishers had left.
- **Cause:** The command keeps a name's gate until another relay that still has the name is complete up to 5 s after the end. It takes that time from heartbeats, which could overtake unsent changes and overdue expiries.
  The records fit that, but do not show which heartbeat it was.
- **Fix:** A heartbeat has the time of the oldest unsent change, or that at which the overdue tick was due. The next soak had 3 such starts, from the snapshot of a relay that had just stalled.
  A snapshot therefore waits for overdue ends. Two soaks then had none.
- **Test:** `TestHeartbeatOfAStarvedRelayPrecedesTheChangesThatItOvertakes`, `TestSnapshotWaitsForTheTableAndForOverdueEnds`.
- **Cost:** A snapshot comes up to 1 s later after a long pause. A relay of 0.4 still sends such heartbeats.
