# A starved origin lost the evidence of publishers that answered

- **Found by** an independent model tester of overload, as false ends in the preload. A model developer traced them with a log line per tick.
- **How it showed:** 60 relays on one core had up to 24,692 false ends while the table was loading. 1,000 relays on 32 cores had 6,269 and 47,509.
- **Causes:**
  1. An answer counts only once the announcements before it are applied. Their reader got one buffer per round of the scheduler, so a publisher that had answered 0.1 s ago had evidence 3.8 s old.
  2. A stall was subtracted twice: as part of the round trip, and by dating the answer at the previous poll. With stalls of about 1 s, one origin had no new evidence for 4 s.
- **Fix:** A late relay defers bulk work while a publisher has a long backlog, and dates an answer by the time at which it read the acknowledgement. The next six scaled-down runs had no false end in the preload.
  Nor had one complete run of 1,000 relays, where de8415a then had 413,829. An earlier run with both fixes, on a slower host, was interrupted as gateways stalled and 147,592 leases expired.
- **Test:** `TestLateRelayReadsAPublishersBacklogBeforeBulkWork`, `TestStallIsSubtractedFromASampleOnlyOnce`.
- **Cost:** Not measured alone.
- **Still open:** Among 1,000 relays, one iteration of a gateway with 73 to 84 links can take 3 s, and its own names then end across the mesh. That preload needs 556 to 876 s of the relays' CPU time, or 17 to 27 s of all 32 cores.
  In such iterations 40% of the time went to the round, 32% to stamps and 20% to the socket. Stamps had 4% of the CPU time in a profile with 240 relays, so that is probably mostly waiting.
