# A restart during SUBSCRIBE lost the first frames silently

- **Found by** an independent model tester as a lead, which a model developer reproduced on relay processes. A relay of `de8415a` has it too.
- **How it shows:** The only viewer was 50 ms from its relay. If the name was published again within 50 ms after its request, `Subscribe` returned nil without the first 2 to 4 groups,
  in 10 of 10 cases. None of 10 later restarts lost any.
- **Cause:** A client's SUBSCRIBE names no publication, so it starts the Producer of the next one. The client rejects that answer by its tag.
  Its request for the next publication then starts at the newest group.
- **Fix:** Without a start group, the argument of `MarkerReportRequest` carries a hash of the publication ID, and the relay refuses a request for another publication.
  The client sends it only to a relay that has sent leases, because another implementation would read it as an unlimited maximum latency.
- **Test:** `TestRestartDuringASubscribeRequestLosesNoFrameSilently`.
- **Cost:** A further private use of the maximum latency, which `de8415a` caps at 5 s as before.
- **Still open** at a relay of an earlier release, and for one pair of IDs in a million.
