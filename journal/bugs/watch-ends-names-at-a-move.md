# A drain made `Watch` end and restart live names

- **Found by** an independent model tester of the clients, and one who checked a record of requests.
- **How it showed:** With 40,000 names over 5 Mbit/s, about 15,600 ended and started again.
- **Cause:** The client cancelled the old stream at once, and 2 s later ended whatever the new one had not repeated.
- **Fix:** The old stream keeps ending and renewing its entries while its session lasts, and that session stays until the new one has stopped taking entries over. After the old stream's end, progress of the new one postpones the expiry up to the entries' leases.
  A table that needs longer than the drain plus a lease still restarts, because an end within 5 s comes first. Avoiding that would need a request that resumes a table, which was not built: a name that the next relay has yet to repeat looks like one that has ended.
  `TestKnownIssueTableThatTakesLongerThanALeaseRestartsAfterAReconnection` is expected to fail.
- **Test:** `TestReconnectionEndsNoNameOfATableThatIsStillArriving`, `TestPreviousRelayEndsAndRenewsNamesUntilTheNextHasRepeatedThem`.
- **Cost:** A name that ends while the client has no relay can stay until its lease ends, within 5 s.
