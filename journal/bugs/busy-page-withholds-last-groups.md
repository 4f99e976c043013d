# `Subscribe` returned nil without the last groups of a busy page

- **Found by** the model that fixed [the same loss behind a backlog](fin-overtakes-publisher-backlog.md).
- **How it showed:** A Chromium page on WebTransport completed a track beside 60,000 frames of another one, or blocked its event loop for 2 s after the FIN. `Subscribe` returned nil with 1 of 5 frames.
- **Cause:** moq-lite-04 states no last group. `@moq/net` sends FIN before the streams of its last groups are open, which takes a further event. The browser answers pings meanwhile, so the origin took the pause for the end.
- **Fix:** Beside the pings, the origin sends a WebTransport publisher an announce request, which only its script can answer (`publisherProbe`). The round trips are repeated after a late answer.
  The case with 60,000 frames then had all 5 frames in 15 of 15 runs.
- **Test:** `TestCompletionWaitsForTheGroupsOfABlockedPage` in `interop/js`, `TestFINWithoutAReportWaitsForTheAnswerOfAWebTransportPublisher`, `TestAnsweredPublisherProbeDelaysNoCompletion`, `TestIgnoredPublisherProbeIsNoLoss`.
- **Cost:** A completion waits while the page is busy. That of an idle page takes 0.5 s as before. A WebTransport publisher that ignores the request delays completions by up to 10 s, once per session, without an error.
  An independent model tester measured 3.6 s instead of 0.6 s for a page that blocks for 3 s, and 11 s instead of 0.9 s for one that blocks for 20 s. With 900 names below the broadcast's, on 1 Mbit/s, the median rose from 0.9 to 1.25 s.
- **Failed attempt:** The same request on WebSocket, and a subscription to an unpublished name in its place. With Node on a fast link, the latter left nil with 1 of 5 frames in 8 of 8 runs, and the former in 2 of 2.
  The groups wait in the script's own queue behind a track of higher priority, and `@moq/net` sends every answer before any group.
- **Still open:** That case (`TestCompletionWaitsForGroupsBehindSmallFramesOnAFastWebSocket`), and a publisher on raw QUIC that behaves likewise (`TestFINWithoutAReportWaitsForGroupsThatABusyPublisherWithholds`).
  So is a page that is blocked for over 10 s, or whose subscriptions hold all its streams.
