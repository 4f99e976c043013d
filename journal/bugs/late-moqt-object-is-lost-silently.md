# moq-lite viewers silently lost a MoQT object that reopened its group

- **Found by** a model tester.
- **How it showed:** Of five objects of one group, each in its own subgroup, a viewer got one, and a clean end.
- **Cause:** The origin assumes the end of a group after 0.5 s. The viewer's relay then finished the stream, and discarded each later object.
- **Fix:** The FIN of an assumed end waits for a later group. An object after the FIN is reported as a loss. See [the decision](../assumed-ends-of-moqt-groups.md).
- **Test:** `TestMoQTObjectThatReopensItsGroupReachesALiteViewer`, `TestMoQTObjectAfterTheFINOfItsGroupIsReportedToALiteViewer`.
- **Cost:** The newest group of a publisher that states no End of Group stays open until the next one. Its frames are not delayed.
