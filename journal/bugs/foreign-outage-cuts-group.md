# An outage of a foreign publisher cut a group without an error

- **Found by** the model that reproduced the outages of a publisher at the unmodified `moq-relay` 0.17.10.
- **How it showed:** The publisher's link was cut for 3 s. A viewer in the mesh lacked the rest of the open group, continued with the next one, and got nil, in 4 of 4 runs. A gap of whole groups was reported.
- **Cause:** `moq-relay` ends the name as after a departure. The next relay therefore completes the open group (`reviewForeignEndLocked`), and the viewer saw no gap.
- **Fix:** The delivery report names those groups (`ReportInterrupted`). `Subscribe` counts a loss if the next publication starts after one of them. Resumption is unchanged, so the frames are not fetched.
  A Go publisher ends its group when it leaves: 36 runs with pauses and restarts of 0 to 6 s gave no error.
- **Rejected:** A reset of the group would discard a slow viewer's last frames after a real departure. `ReportUnconfirmed` would fail `Subscribe` after each departure with an open group.
  A request for the group would repeat its first frames without `Frame.IsRepeated`.
- **Test:** `TestRestOfAGroupThatAForeignPublisherWritesDuringAnOutageIsNotLostSilently` in `interop/moqrelay`, and `TestGroupThatIsOpenAtAForeignEndPrecedesAGap`.
- **Cost:** One more message type in the report. An outage that loses only the FIN of the group also gives `ErrFramesMissing`.
- **Still open:** No report crosses a second `moq-relay` (`TestRestOfAGroupAfterAnOutageIsNotLostSilentlyBehindASecondExternalRelay`).
- **Regression, open:** An independent model tester had `@moq/net` end a name with group 0 open, and another client publish it from group 1. Viewers with every frame got `ErrFramesMissing` for 230 of 240 names in 8 runs,
  against 0 of 240 before the fix, and 0 of 120 with the group closed (`TestOpenGroupOfADepartedForeignPublisherIsNoLossBeforeItsSuccessor`). A larger distance between the numbers was already an error.
- **Failed attempt:** Counting the loss only if the publication ID is unchanged. That test then passed, but the outage was silent again in 3 of 3 runs:
  a publisher that reconnects has a new ID, so it looks like a successor.
