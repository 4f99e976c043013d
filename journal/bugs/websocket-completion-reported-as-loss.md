# A WebSocket publisher's clean end was reported as a loss

- **Found by** an independent model tester of the clients.
- **How it showed:** With a Node or Chromium `@moq/net` publisher on WebSocket, every frame of a completed track arrived, but `Subscribe` returned `ErrFramesMissing` 15 s later, and `subscribe` exited with 1. `de8415a` was right.
- **Cause:** The origin completes such a track once the publisher has sent a short packet, which shows an empty queue. WebSocket counted every pong as a data packet, and none as a short one.
- **Fix:** A pong that has not waited behind data counts as a short packet. Stream frames count as data packets, so a pong that is still outstanding shows a queue too.
- **Test:** `TestCleanEndOfAForeignPublisherCompletesSubscribe` in `interop/js`, for each kind of client, and `TestOnlyAPromptPongCountsAsAShortPacket`.
- **Cost:** None measured. The whole test takes 1.2 s with Node.
