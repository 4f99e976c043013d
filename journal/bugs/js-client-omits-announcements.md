# Open, in `@moq/net`: viewers miss a publisher's run on a busy host

- **Found by** an independent model tester, with `@moq/net` 0.3.4 at the unmodified `moq-relay` 0.17.10.
- **How it shows:** A client publishes 30 names, 20 ms apart. Viewers of the last ones get no frame of that run, and no error.
  Beside 12 busy loops on two cores, 21 of 120 viewers lacked the second run, and 30 of 120 with `2fa781b` at the same time.
- **Cause:** The library never announced those names. For each of 1,380 names in 46 runs, the viewer received exactly as many runs as the publishers' logs show announcements.
  By reading, `Publisher.runAnnounce` has no listener on its broadcasts while it writes an announcement, so a change in that time waits for the next change.
- **Fix and test:** None, because no relay is told of the name.
