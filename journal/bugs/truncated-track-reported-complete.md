# A truncated track was reported as complete

- **Found by** an independent model tester of the clients.
- **How it showed:** `Subscribe` returned nil with 709 of 1,000 frames over 4 Mbit/s, with 623 behind a slow handler, and with 25 of 30 after a short cut of a peer link.
- **Cause:** FIN overtakes groups, and each hop allowed them a fixed 0.5 s, or 5 s if they were being read. Frames that a cache evicted unsent were not reported at all.
- **Fix:** A negotiated [delivery report](../../docs/wire-v1.md#delivery-reports) lists the sent and the lost groups. Each hop waits for the sent ones while they make progress, and a loss makes the result `ErrFramesMissing`.
- **Failed attempts:** The first version gave a needless error in 28 of 1,500 random schedules of reroutes. A transit relay that had lost its route reported a loss, although its subscribers could resume elsewhere, and a resumed subscription could join a later production of the track.
- **Test:** `TestCompletionWaitsForTheBacklogOfASlowLink`, `TestCompletionFailsAfterALossToTheCacheLimits`, `TestTrackThatCompletesDuringACutDeliversEveryFrame`, `TestSubscribeFailsIfATrackCompletesAfterAnOutageThatSkippedGroups`.
- **Cost:** A completed track stays in memory until its slowest subscriber has it or has stalled for 15 s. A source without a report delays the end by 0.5 to 2 s.
- **Limits:** A relay of an earlier release on the route can still cut a track short without an error.
