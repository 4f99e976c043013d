# A move of `publish` repeated lines, and a slow viewer also skipped some

- **Found by** a model developer, as a cost of an earlier fix.
- **How it showed:** `subscribe` printed 1,999 lines for 1,000. A viewer that was more than a group behind lost the groups between its two subscriptions.
- **Cause:** A move is a new publication, and nothing told a viewer that it continues the same groups.
- **Fix:** Each call of a Producer has an ID that reaches the viewer. With an equal ID, `Subscribe` requests the missed groups, which the new origin fetches from the publisher, and marks repeated frames. `subscribe` omits those.
- **Failed attempt:** Such a request just after the Producer had returned called it again, and the origin joined both calls. The publisher now refuses it.
- **Test:** `TestMoveOfPublishRepeatsAndSkipsNoLineOfASlowViewer`, `TestNextPublicationOfAProductionDeliversTheGroupsThatTheViewerMissed`.
- **Cost:** The missed groups can follow newer ones.

## Behind an earlier release

- **Found by** an independent model tester of the operator's tools, with 392 of 1,671 lines repeated in an upgrade.
- **Cause:** Such a relay drops the ID.
- **Failed attempt:** `Subscribe` marked a frame if the previous subscription had the same payload at the same group and index in its last 8 s.
  That [omitted the frames of a second run](second-run-marked-as-repeated.md), and was removed.
- **Still open** (`TestMoveOfPublishRepeatsNoLineBehindTheSecondRelease`, `TestMoveOfPublishInItsFirstGroupRepeatsNoLineBehindTheSecondRelease`).
