# A standby was missing for 5 s after a failover

- **Found by** a model audit, and reproduced by an independent model tester.
- **How it showed:** The newest of three publishers comes and leaves, the second goes silent, and the subscriber's relay drains. `Watch` lacked the name for about 5 s.
- **Cause:** The newest publication left before it took over at the next relay, which therefore kept the second until its lease expired. The client had seen that one end, and may not show it again without new evidence.
- **Fix:** A relay that has missed a takeover now requires what the others do: evidence from after the newer publication's end. Without it, the announced publication ends once its origin reports the publisher as silent, if a standby is live.
- **Rejected:** Replacing every silent publication early would restart it in a cut of 2.5 s.
- **Test:** `TestStandbyStartsInTimeAfterAFailover`, `TestStandbyReplacesASilentPublicationEarlyOnlyAfterAMissedTakeover`.
- **Still open** if the second publisher's origin becomes unreachable instead (`TestStandbyReplacesAnUnreachablePublicationEarlyAfterAMissedTakeover`). Ending the publication after 1.25 s without evidence fixed that, but gave 3 false ends and an extra restart in 8,000 `slow-standby` schedules, so it was undone.
- **Cost:** If a short cut coincides with such a publisher, the name restarts here as it does where the takeover happened.
