# `Subscribe` returned nil without a frame after joining a group above 32 MiB

- **Found by** an independent model tester of frame delivery.
- **How it showed:** A second viewer joined a group of 400 frames of 200 kB at frame 200, and got 0 frames and nil.
- **Cause:** A group whose start had left the cache was skipped without a recorded loss.
- **Fix:** The delivery report states the loss, so `Subscribe` returns `ErrFramesMissing`.
- **Test:** `TestSubscriberThatJoinsATrimmedGroupIsToldOfTheLoss`.
- **Cost:** None measured. The viewer still gets no frame of that group.
