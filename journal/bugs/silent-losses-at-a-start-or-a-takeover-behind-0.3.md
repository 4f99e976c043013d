# Silent losses at a start or a takeover behind version 0.3

- **Found by** the media simulation: 8 of 20,000 schedules with delivery reports, and 17 of 20,000 with calls of `Subscribe`, pauses and refusals.
- **How it showed:** The result was `unverified`, which is nil by default, although the first group or the last frames before a takeover were lacking.
- **Cause:** That version states neither the age of a log nor its head. A viewer that had waited for less than 1 s started at the newest group of a log that was younger than its call.
  After a takeover, the adapter took its own head for the writer's after 0.5 s unless a frame was overdue, so a stalled route of a sparse track passed for an idle one.
- **Fix:** A sender starts such a relay at the first group of a log that is at most 1 s old. An assumed head waits for a later frame and its backlog, for 4.55 s at most, or 13 s if a frame is overdue. A Go viewer without a successor does not stop at an assumed head.
- **Failed attempt:** A backlog got 0.5 s after its first frame. Two of 20,000 schedules lost its rest, so it now gets half of the pause, and at most 2 s.
- **Not built:** Requesting earlier groups at each join, which would start each live viewer up to 15 s late.
- **Tests:** `TestPeerOfThePreviousReleaseGetsTheFirstGroupOfALogThatHasJustBegun`, `TestStallOfAPeerOfThePreviousReleaseAtATakeoverLosesNoFrame`, `TestRecordedSchedulesOfSubscribeCallsOnDeliveryReports`.
- **Cost:** Behind 0.3, a viewer can start up to 1 s earlier in a new log. The result of a replaced track that is idle takes 4.55 or 13 s, and the completion of its successor waits for that. The successor's frames do not.
- **Still open:** Both ends of a simulated link are the current adapter. A real relay of 0.3 that already has the log starts a further subscriber at its newest group (`TestViewerGetsTheFirstGroupOfALogThatBeganDuringAShortWait`).
  An end that is assumed during a move can hide the last frames (`TestAssumedEndOfAMovedLogHidesNoObject`; [another case is fixed](assumed-end-discards-later-objects.md)), and so can a stall that outlasts the wait (`TestLongStallOfASparseTrackAtATakeoverHidesNoObject`).
  Of 50,000 new schedules, 3 had a silent loss, and [one of those](start-without-a-result.md) is fixed.
