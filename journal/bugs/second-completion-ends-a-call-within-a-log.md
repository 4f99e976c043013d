# `Subscribe` returned nil within a log if two publishers had completed

- **Found by** tracing a false confirmation of the media simulation (seed 1300021110). A new rule then found 7 such calls in 40,000 schedules: after nil, each log of which the handler has had a frame must have had its result.
- **How it showed:** After a takeover and a failback, both publishers completed their tracks. The handler had begun the log that was announced last, was passed the rest of the other, and the call returned nil. The first log lacked its last frames and had no report. Its notice was revoked, so its publisher's `Shutdown` could succeed too.
- **Cause:** The second completion moves a completed log of an earlier announcement to the front. Its result then ended the call, although the log behind it had been begun.
- **Fix:** That result is marked as preceding a completion, so the call continues with the log that it has begun.
- **A sibling,** in 1 of 110,000 further schedules: a begun log was dropped at the completion of an earlier one, because a new announcement had replaced its cursor. A cursor now inherits that its log has been begun.
- **Test:** `TestSecondCompletionDoesNotEndACallWithinALog`, and the rule in every schedule of calls.
- **Cost:** Such a call returns once it has had both logs.

## A wrong rule of the checker

Seeds 1300001084 and 1300015373 were no takeovers. Another log's completion had finished the viewer while the confirmed log was the announced one, so it read that only up to its head.
The checker exempted this if the log was still announced at the viewer's result, which can be seconds later. It now asks whether the log's publisher was the last one announced when it wrote the first object that the viewer lacks.
A viewer that stops for a takeover has been announced the successor before that object, so it is never exempt. `TestCompletionOfAnotherLogIsNoTakeover` has both seeds.
