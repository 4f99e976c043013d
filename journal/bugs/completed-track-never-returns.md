# `Subscribe` never returned from a completed track

- **Found by** an independent model tester of the clients.
- **How it showed:** If the publisher closed within about 1 s after its `Producer` had returned nil, `Subscribe` still waited 20 s later.
- **Cause:** The end of the broadcast overtook the FIN, which an ending track ignored.
- **Fix:** An ending track accepts FIN. If the publisher has left, it also waits for the upstream's delivery report.
- **Test:** `TestCompletionThatTheEndOfTheBroadcastOvertakesIsDelivered`.
- **Cost:** If the upstream is silent, the reset after a publisher's departure comes after 15 s instead of 0.5 s, unless the name starts again. The announcement of the end is not delayed.
- **Limit:** Behind a relay of an earlier release, the original bug remains.
