# `Watch` started an ended name on evidence from before its last end

- **Found by** a model tester that checked a record of clients' requests.
- **How it showed:** A watcher that had seen a takeover was offline for about 4 s, while the winner left and the standby crashed. It ended the name, started it 0.4 s later, and showed it for 3 s, in 5 or 6 of 24 watchers.
- **Cause:** A held start copied the time of the name's previous end. When the client itself ended the name later, evidence from between the two ends released the start.
  The same mistake had two siblings: the timer of a stream without leases, and a next relay that announces another publication, which the client replaced in one step.
- **Fix:** A held start is judged against the last end of its name. The client's own replacement ends the name first, and holds the start for a later lease.
- **Test:** `TestWatchStartsNoHeldPublicationOnEvidenceFromBeforeALaterEnd`, `TestWatchReplacesAPublicationOnlyOnEvidenceFromAfterItsEnd`.
- **Cost:** If a takeover coincides with a change of relays, the gap in `Watch` lasts until a lease report from after the end.
