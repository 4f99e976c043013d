# Open: a late first group causes `ErrFramesMissing` at the next foreign publisher

- **Found by** an independent model tester, with `@moq/net` at the unmodified `moq-relay` 0.17.10 on a busy host.
- **How it shows:** A publisher writes 3 frames to group 1 and leaves. Its successor also starts at group 1, and completes the track. The viewer has all 6 frames, and gets `ErrFramesMissing`.
  On two saturated cores that affected 138 of 240 names, and 111 of 240 with `2fa781b`. With little load it affected none of 180 on either build, but nearly all if the first group was delayed by 1 s.
- **Cause:** After `firstGroupTimeout` the relay accepts the subscription without a start group, so the viewer expects group 0. Until frames have flowed for `gapTimeout`, group 1 may have overtaken it.
  The viewer's position therefore stays at group 0, and `MayPrecedeGap` counts the successor's group 1 as a gap.
- **Fix:** None was tried. A position at the lowest received group would hide the loss of a group that really was overtaken before an outage.
- **Test:** `TestLateFirstGroupOfAForeignPublisherIsNoLossBeforeItsSuccessor` is expected to fail.
