# `Subscribe` returned nil while a JavaScript publisher still held groups of the track

- **Found by** an independent model tester of the clients, as a lead.
- **How it showed:** At 3% loss and beside bursts of other tracks, 20 of 25 frames arrived in 6 of 40 subscriptions. A trace showed the last group arriving after the origin had completed the track.
- **Cause:** FIN and the answers to pings pass the publisher's queue of frames, so the origin took the wait behind other tracks for the end.
- **Fix:** Answered round trips count only if no stream of that publisher was within a frame at their start or their end, or after 10 s. No group was late in 18 subscriptions.
- **Test:** `TestFINWithoutAReportWaitsForGroupsBehindTheFramesOfAnotherTrack`.
- **Cost:** Beside a busy track of such a publisher, a completion can be up to 10 s later.
- **Still open:** moq-lite-04 states no last group, so a longer backlog, or one of small frames only, can still be missed (`TestFINWithoutAReportWaitsForGroupsBehindALongBacklog`).
