# A foreign name never started at the end of a long path

- **Found by** an independent model tester of the connectors, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** Behind four links of 235 ms, the name was `waiting_for_proof` after 40 s.
- **Cause:** A foreign publisher counts as heard 1.35 s before its confirmation, and the path's round trip kept that above the 3 s of fresh evidence.
- **Fix:** Such a name also starts once a renewal has arrived with 0.5 s of its lease left. Queries overlap on a long link, so renewals keep their interval.
  Without the overlap, a name behind two links of 470 ms still did not start. A freshness of 3.6 s for all names passed the case too, but leaves other leases too little time.
- **Test:** `TestForeignNameStartsAtTheEndOfALongPath`.
- **Cost:** On a path of 1.2 s, which is beyond the limit, the name restarted once in 70 s.
- **The short lease:** It had about 1 s to spare on such a path. With 1% loss, one of three runs of 70 s had a false end, and behind two links of 470 ms the start took 3.18 s.
  A relay with a path of 0.4 s or more now [probes the publishers](stale-foreign-route.md) of its neighbor, and dates their leases from the last answered probe.
  `TestForeignNameOutlastsAShortCutOfALongPath` shows it. It costs one or two subscriptions a second per publisher, which `moq-relay` logs.
- **Failed attempt:** Without the 1.35 s, that test had no false end in three runs, but a vanished publisher ended after 6.05 s in `TestForeignBroadcastEndsWhenItsPublisherFallsSilent`.
  `moq-relay` offers such a publisher for 1.5 s, and a relay behind a cut cannot tell whether its last confirmation was one of those. A timely end takes precedence.
- **Still open** where an answer is not known to be the publisher's: behind a second external relay, at `moq-relay` 0.14, and for a publisher on moq-lite-05 or later, whose refusal has no SUBSCRIBE_OK (`TrackRunState::Info` in `lite/subscriber.rs` of `moq-net` 0.3.18).
  One such publisher ages the leases of all on its chain. `TestUnprobedForeignNameOutlastsAShortCutOfALongPath` is expected to fail.
