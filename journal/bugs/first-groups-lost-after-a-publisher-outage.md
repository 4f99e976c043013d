# The first subscriber missed the first groups after a publisher's outage

- **Found by** an independent model tester of the clients. `de8415a` does not have it.
- **How it showed:** The only viewer subscribed during a cut of 1.3 to 2.2 s of the publisher's link. `Subscribe` returned nil with 47 to 57 of 60 frames.
- **Cause:** The publisher accepted and sent groups while the route still waited for its confirmation. Relays accepted their subscribers only after that, at the newest group.
- **Fix:** A SUBSCRIBE_OK during grace is passed on at once to the waiting subscribers without a start group. Those with one lose nothing by waiting.
- **Failed attempt:** Doing so only at the origin changed nothing, since every relay on the path is in grace.
- **Result:** All 160 tracks were complete in 20 cuts of 1.1 to 2.2 s, on four paths.
- **Test:** `TestSubscriptionThatIsAcceptedDuringGraceStartsAtTheFirstGroup`.
- **Cost:** None measured.
