# Media is late on a new or idle link

- **Found by** independent model testers of the fixes and of the operator's tools.
- **How it showed:** At 8 Mbit/s, frames were up to 7.6 s late over a round trip of 1 s (de8415a: 1.7 s). A drain that moved 24 Mbit/s to an idle link of 300 ms delayed them by up to 3.6 s.
- **Cause:** The media window started at 32 KiB and doubled per round trip.
- **Fix:** Until a path shows a queue, the window grows by a factor of 1 per 20 ms of round trip, from 2 to 8. In virtual time the lag over 1 s falls from 4.0 to 1.7 s.
- **What did not work:** The factor 8 on all paths, and after drains, delayed announcements by up to 1.5 s on a slow link with jitter.
- **Still open:** The first round trip carries 32 KiB, so faster media pauses once for about that long. A first flight that fills a long path takes seconds on a slow one,
  and sent bytes cannot be recalled: the window of de8415a ended live names that way.
- **Test:** `TestMediaIsTimelyOnANewLongLink`; `TestMediaThatMovesToAnIdleLinkHasNoPause` is an expected failure.
- **Cost:** Behind a token bucket on a long path, the first queue can reach eight bursts instead of two. That was not measured.
