# A takeover during a short cut discarded frames that existed

- **Found by** a model tester that wrote none of the code.
- **How it showed:** After a cut of 2 s at the old origin, `Subscribe` returned `ErrFramesMissing` for 6 frames that had arrived.
- **Cause:** Only a muted log that had ended could interrupt its successor.
- **Fix:** So can one that was muted because it had stalled, or before its head was known. A soak showed the second case in 2 of 3,178 calls.
- **Test:** `TestLateObjectsOfALivePublisherFollowATakeover`, `TestLogThatIsMutedBeforeItsHeadIsKnownPassesItsRest`.
- **Cost:** The handler sees two more changes of `PublicationID`, and the successor repeats its open group.
