# A link with 75% of a track's rate delivered almost no frame

- **Found by** an independent model tester of the clients.
- **How it showed:** With one frame per group, 0 or 1 of 300 frames crossed a publisher's link or a peer link, and 11 to 18% a viewer's link.
- **Cause:** Each new group, or the maximum latency, interrupted the frame in progress.
- **Fix:** A subscription sends one group at a time on every link, and finishes a first frame that it has begun. 67 to 74 of 100 frames now arrive on each of the three links.
- **Test:** `TestSlowLinkTowardsARelayDeliversWholeFrames`, `TestLinkWithThreeQuartersOfTheRateDeliversMostSingleFrameGroups`.
- **Cost:** A group can exceed the maximum latency by the time that its first frame takes.
- **Limits:** A relay asks the Go publisher of an earlier release for ordered delivery. That gave about 50 of 100 frames for 30 s, and then about 20.
