# `subscribe` skipped the lines of an outage that outlasted the lease

- **Found by** an independent model tester of the clients.
- **How it showed:** After a cut of 6 s of a peer link or the viewer's link, 287 of 800 lines were never printed, although the origin had them. Nothing was logged.
- **Cause:** `Subscribe` fetched missed groups only under a new publication ID, and evaluated other gaps only at a completion.
- **Fix:** A returning publication with a known production is subscribed at its first incomplete group. No line was missing or repeated in either case. Without a production, the gap is logged when the frames return.
- **Failed attempt:** Another model tester found that the requested start counted as the real one, so a resumption through `moq-relay` lost groups and returned nil. The lowest group that arrives within 2 s now counts.
- **Test:** `TestResumptionWithoutReportsFailsOnlyIfItsStartGroupDoesNotArrive`, `TestReturningPublicationIsResumedAtItsFirstIncompleteGroup`.
- **Cost:** After such an outage the handler first gets up to 15 s of old frames, as after a reroute.
