# Groups that overtook a restart at moq-relay got the old publication ID

- **Found by** an independent model tester of frame delivery, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** With 3% loss, up to 500 frames per track had the ID of an earlier publication, sometimes of three restarts earlier.
- **Causes:**
  - A group waited 10 ms for the announcement, whose retransmission takes a round trip.
  - A restart counted only if the ended generation had a lease. One that ended before its verification had none, so the name fell back to the last verified ID.
- **Fix:** `moq-relay` sends the announcement first and with the highest priority (`CONTROL_SEND_ORDER` in `coding/stream.rs` of `moq-net` 0.3.18), so its loss shows as a gap in the packet numbers.
  A group that follows a gap waits for an answered round trip, and for a second one if the retransmission may be missing too. Every group then waits until the announce bytes that have arrived are applied.
  A lease of any generation makes a return a restart.
- **Result:** In seven runs of 60 s with 404 restarts, 250 groups a second and up to 8% loss, 3,513 frames had a wrong ID before and none afterwards. The publisher kept its hop ID in both.
- **Failed attempt:** With three round trips, each of which needed its own answer, a viewer got 253 of 15,000 frames at 8% loss and a restart every 2 s. It now gets 4,850, and 11,200 from the Go package.
- **Tests:** `TestGroupsThatOvertakeAForeignRestartAreNotForwarded` and `TestForeignRestartAfterAnUnverifiedGenerationGetsANewID`.
- **Cost:** None without loss, and the 10 ms are gone. The median delay across the link was 114 ms at a round trip of 80 ms with 3% loss, and 426 ms at 150 ms with 8%. The groups that wait at a restart with the same hop ID are discarded.
- **Still open** for a publisher that keeps its hop ID: an announcement that is lost three times, whose gap's only acknowledgement is lost, that waits behind a backlog of other announcements, or that is lost between two external relays. None occurred in those runs.
  Where no packet of the link is missing, the groups are the same bytes as without a restart, so no wait is always long enough. `TestGroupsThatPrecedeADelayedForeignRestartAreNotForwarded` is expected to fail.
