# A WebSocket viewer got a clean end without the last frames

- **Found by** a model tester.
- **How it showed:** A TCP stall of 1.5 s covers the end of a track. An `@moq/net` viewer ended cleanly after 98 or 99 of 100 frames, in 15 of 15 trials.
- **Cause:** The library discards its unread groups at FIN, so the relay delays FIN by 0.5 s. That pause ran from the write to the socket, and nothing confirmed the receipt over TCP. After a stall, the groups and FIN arrived together. Over QUIC only three round trips separated them.
- **Fix:** The relay confirms the receipt first, and the pause runs from then. Over WebSocket the confirmation is a QMux ping, which only the page's script answers, or a WebSocket ping in QMux 00, which has no other.
- **Test:** `TestWaitForRetransmissionsEndsWhenTheClientHasRead`, `TestStalledViewerHasTimeToReadTheLastGroupsBeforeFIN`. With real processes, 0 of 5 viewers lacked frames.
- **Cost:** One round trip more before FIN over WebSocket. A track that was idle before its end reaches a plain viewer's FIN up to 0.5 s later. A WebSocket viewer that reads nothing for 15 s gets a reset instead of FIN.
- **Limit:** An application that leaves a delivered group unread for 0.5 s still loses it in the library. No message tells the relay of that.
