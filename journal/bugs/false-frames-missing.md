# `Subscribe` reports a loss although every frame has arrived (open)

- **Found by** model fixers, as the cost of two fixes for silent losses.
- **How it shows:** A publisher without delivery reports completes a track while its other tracks [saturate its uplink](fin-overtakes-publisher-backlog.md) for 15 s.
  Or a publisher leaves an idle group open [behind an earlier release](earlier-release-failure-loses-last-frames.md).
- **Cause:** In both cases the relay receives the same bytes as after a real loss. moq-lite-04 states no last group, and an earlier release resets the subscription 0.5 s after the end, whatever it has forwarded.
- **Fix:** None. These were examined by reading, and not built:
  - Waiting for the end of the backlog never ends on an uplink that stays saturated.
  - Stream IDs would show that no group is outstanding only if the other tracks had no waiting group either, since a stream names its track in its first bytes.
  - A current origin could end the open group for an earlier release. It knows that the group has no more frames only 0.5 s after the end, which is too late, unless the publisher's session has closed too.
- **Test:** `TestWholeTrackBesideALongBacklogIsNoLoss` and `TestIdleOpenGroupBehindAnEarlierReleaseIsNoLoss` are expected failures.
