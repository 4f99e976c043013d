# `Subscribe` returned nil while a JavaScript publisher still held groups of the track

- **Found by** an independent model tester of the clients, as a lead.
- **How it showed:** At 3% loss and beside bursts of other tracks, 20 of 25 frames arrived in 6 of 40 subscriptions. A trace showed the last group arriving after the origin had completed the track.
- **Cause:** FIN and the answers to pings pass the publisher's queue of frames, so the origin took the wait behind other tracks for the end.
- **Fix:** Answered round trips count only if no stream of that publisher was within a frame at their start or their end, and on QUIC not if it sent only full packets. After 15 s without such round trips the track ends with a loss.
  No group was late in 18 subscriptions with the first rule alone. The rule for packets was tested only in virtual time.
- **Failed attempt:** Completing the track after 10 s still returned nil without the groups behind a longer backlog.
- **Test:** `TestFINWithoutAReportWaitsForGroupsBehindTheFramesOfAnotherTrack`, `TestFINWithoutAReportWaitsForGroupsBehindALongBacklog`, `TestFINWithoutAReportWaitsWhileThePublisherSendsOnlyFullPackets`.
- **Cost:** If such a publisher's uplink stays saturated for 15 s, a track that it has completed ends with an error even if every group has arrived.
- **On WebSocket,** which shows no packets, [a pong that has waited behind data](websocket-completion-reported-as-loss.md) stands for a full one. Without that rule, `Subscribe` returned nil with 1 of 5 frames
  in 3 of 5 runs of `TestCompletionWaitsForGroupsBehindSmallFramesOnWebSocket`, and with it in none of 20.
- **Still open** for some [publishers that are short of CPU time](busy-page-withholds-last-groups.md).
