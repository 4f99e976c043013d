# A takeover during a short cut discarded frames that existed

- **Found by** a model tester that wrote none of the code.
- **How it showed:** After a cut of 2 s at the old origin, `Subscribe` returned `ErrFramesMissing` for 6 frames that had arrived.
- **Cause:** Only a muted log that had ended could interrupt its successor.
- **Fix:** So can one that was muted because it had stalled, or before its head was known. A soak showed the second case in 2 of 3,178 calls. A starved soak showed a third: a log that was announced again just before another was completed. With that fixed, 6,000 schedules without slow viewers had no such error instead of 14, and the checker no longer excuses it for them.
- **Test:** `TestLateObjectsOfALivePublisherFollowATakeover`, `TestLogThatIsMutedBeforeItsHeadIsKnownPassesItsRest`, `TestLogThatIsAnnouncedAgainBeforeACompletionPassesItsRest`.
- **Cost:** The handler sees two more changes of `PublicationID`, and the successor repeats its open group.
