# `Subscribe` dropped a foreign publisher's next run if it had the same content

- **Found by** an independent model tester of the clients, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** `@moq/net` ended a name, and published the same 40 frames 8 s later. Six `subscribe` processes printed none of them, and logged nothing.
- **Cause:** The name returned with the same publication ID, group number and checksums, so the frames counted as repeats. It is the rest of [an earlier bug](returning-name-skips-new-frames.md).
- **Fix:** The filter discards its position when the delivery report states a departure. All six then printed 40 frames.
- **Test:** `TestRunAfterAReportedDepartureIsPassedDespiteEqualIDAndContent`.
- **Cost:** `moq-relay` ends a name after an outage in the same way. A publisher that then returns with its ID and is still in the same group has that group passed again, without `Frame.IsRepeated`.
  An idle `publish` had its last three lines printed twice after cuts of 4.5 and 5.5 s, which is new, and of 2.5 s, as before. After 8 s it had not.
  The fix stays, because the loss needed no fault. `TestGroupThatOutlastsAnOutageOfAForeignPublisherIsNotRepeated` in `interop/moqrelay` is expected to fail.
- **Still open** if no report reaches the viewer, as at `moq-relay` or behind an earlier release. The ordinary test `TestReturningPublicationSkipsOnlyFramesWithTheSameContent` shows that, because a lost route looks the same there.
