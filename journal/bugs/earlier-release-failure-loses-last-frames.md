# A failure of an earlier release lost the last frames silently

- **Found by** an independent model tester of the latest changes.
- **How it showed:** Two parallel transit relays, one of them `de8415a`, were paused for 2 s in turn. 22 of 294 publications lost their last frames, with no error or warning.
- **Cause:** A relay resumed an ended track only if its previous source had sent delivery reports. Otherwise it ended the track 0.5 s after the publisher had left.
- **Fix:** While such a peer has failed, or has not ended the subscription, the relay waits for up to a lease, and resumes if the origin's tree has another next hop.
  No publication was truncated in two runs of that case, one with `0556bc2` instead, and one with crashes of `de8415a`.
- **Test:** `TestLastFramesAreResumedAfterAFailureOfAnEarlierRelease`. `TestResetOfAnEarlierReleaseEndsTheTrackWithoutAResumption` covers the end without a fault.
- **Cost:** After such a failure, a subscription can end about 3 s after its broadcast instead of 0.5 s. The announcement is not delayed. Without a fault, a restart's first frame took 0.5 s before and after.
- **Second fix:** An earlier release refuses an ended name, so the loss stayed silent if both paths had one: 2 and 11 of about 300 publications. The end is now unconfirmed if that route has failed, its reset is over 2 s late, or a group was cut
  (`TestLastFramesThatAnEarlierReleaseCannotResumeAreReported`, `TestEndBehindAnEarlierReleaseIsUnconfirmedOnlyIfTheTrackWasCut`). A publisher that disconnects with an open, idle group looks the same, so its viewers get that error too.
- **Still open:** Those frames are lost (`TestLastFramesAreResumedThroughAnEarlierRelease`). By reading, a working earlier release that lacks only whole groups, or the last 0.5 s of frames, still looks like a clean end.
  A model tester's random schedule showed another silent case: the viewer's relay of the first release was killed, and the publisher left before the failover. The viewer then only knows that the name is unreachable.
