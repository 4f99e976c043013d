# WebSocket pings closed sessions or stopped

- **Found by** a model developer and an independent model tester of access and limits, by reading; the busy page by an independent model tester of the clients.
- **How it showed:** A ping or pong that blocked for 5 s closed the session. Each omitted pong kept one of eight slots. A page that published and received 2 Mbit/s restarted while its script was busy for 6 s.
- **Cause:** The library times out the write of a control frame. Each ping waited for its own pong. Chromium stops reading once it holds enough for a busy script, and then sees no ping.
- **Fix:** Control frames go to a bounded buffer. A pong settles all earlier pings. A publisher's frames wait while it answers WebSocket pings but not an earlier QMux ping, which draft 00 lacks.
- **Test:** `TestPingsDoNotCloseACongestedSession`, `TestOmittedPongsDoNotStopLaterPings`, `TestFramesWaitWhileTheScriptOfAPublisherIsBusy`.
- **Cost:** Not measured: one more copy per message. Frames that are already in flight can still fill the browser's buffer, at a high rate on a long path.
