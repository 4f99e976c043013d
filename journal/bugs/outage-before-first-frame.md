# `subscribe` exited with 0 after an outage before its first frame

- **Found by** an independent model tester of frame delivery.
- **How it showed:** The link of an accepted, idle subscription was cut for 6 s. The viewer printed 50 of 100 frames and exited with 0.
- **Cause:** Only a received frame could show a gap between two subscriptions.
- **Fix:** Without a frame, a later subscription that starts above the first accepted one is a gap.
- **Test:** `TestOutageBeforeTheFirstFrameFailsSubscribeOnlyIfItSkippedGroups`.
- **Cost:** Unused group numbers between the two starts also give `ErrFramesMissing`, as with a publisher that states no first group and does not begin at 0.
