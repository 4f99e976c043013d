# A viewer times out behind the backlog of another (open)

- **Found by** the media simulation, in 1 of about 60,000 schedules with small caches and slow links (seed 1300159456).
- **How it shows:** A slow peer link is 14 groups behind in an ordered log when a second viewer joins at its newest group. The track ends, and that viewer has `ErrFramesMissing` 15 s later. The first gets every frame, and the writer's result is complete.
- **Cause:** The link sends the oldest group first. The relay's progress with those is none for the second viewer, whose cancellation looks like any other.
- **Not tried:** to pass that progress on to each subscriber that waits.
- **Test:** `TestViewerBehindTheBacklogOfAnotherLosesNoObjectOfAConfirmedLog`, an expected failure.
