# A viewer timed out behind the backlog of another

- **Found by** the media simulation, in 1 of about 60,000 schedules with small caches and slow links (seed 1300159456).
- **How it shows:** A slow peer link is 14 groups behind in an ordered log when a second viewer joins at its newest group. The track ends, and that viewer has `ErrFramesMissing` 15 s later. The first gets every frame, and the writer's result is complete.
- **Cause:** The link sends the oldest group first. The relay's progress with those is none for the second viewer, whose cancellation looks like any other.
- **Fix:** While earlier frames of an ended ordered log arrive, a relay reports progress once a second to each subscriber that waits behind them, with the message that it uses within a large frame.
- **Cost:** That message, and a longer wait of the publisher for such a viewer.
- **Test:** `TestViewerBehindTheBacklogOfAnotherLosesNoObjectOfAConfirmedLog`.
