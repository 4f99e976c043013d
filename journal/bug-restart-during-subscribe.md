# A restart during SUBSCRIBE loses the first frames silently (open)

- **Found by** an independent model tester as a lead, which a model developer reproduced on relay processes. A relay of `de8415a` has it too.
- **How it shows:** The only viewer was 50 ms from its relay. If the name was published again within 50 ms after its request, `Subscribe` returned nil without the first 2 to 4 groups,
  in 10 of 10 cases. None of 10 later restarts lost any.
- **Cause:** A client's SUBSCRIBE names no publication, so it starts the Producer of the next one. The client rejects that answer by its tag.
  Its request for the next publication then starts at the newest group.
- **Not fixed, and no fix was tried.** The argument of `MarkerReportRequest` is unused without a start group. It could carry a hash of the publication ID,
  so that the relay refuses a request for another publication, as it does for a peer.
- **Test:** `TestRestartDuringASubscribeRequestLosesNoFrameSilently`, an expected failure.
