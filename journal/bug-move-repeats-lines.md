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
- **Fix:** `Subscribe` marks a frame of a newer publication if the previous subscription had the same payload at the same group and index in its last 8 s. A second `publish` of the
  same input must not match, so the comparison stops at the first difference, older group or group 0. After a departure it also needs a previous subscription of over 8 s.
- **Result:** With a drain after 10 s, no frame was repeated in two runs of [27 mixes of builds](bug-rollback-drain-loses-frames.md). With one after 3 s, the 8 mixes with
  an old origin of `0556bc2` and another earlier release on the path repeated up to 39 frames.
- **Test:** `TestMoveOfPublishRepeatsNoLineBehindTheSecondRelease`, `TestContentIdentifiesRepeatedFramesWithoutAProduction`.
- **Cost:** One CRC-32 per frame. Another publisher that takes over with the same group numbers and payloads has up to 8 s of them marked.
- **Still open** in group 0, and for a drain of `0556bc2` in a subscription's first 8 s, where a move and a second run send the same groups
  (`TestMoveOfPublishInItsFirstGroupRepeatsNoLineBehindTheSecondRelease`). Omitting them would lose the lines of that run.
