# Media is late on a new or idle link (open)

- **Found by** independent model testers of the fixes and of the operator's tools.
- **How it showed:** At 8 Mbit/s, frames were up to 7.6 s late over a round trip of 1 s (de8415a: 1.7 s). A drain that moved 24 Mbit/s to an idle link of 300 ms paused them for up to 1.3 s.
- **Cause:** The media window starts at 32 KiB and doubles per round trip. A trace in virtual time shows no other limit.
- **Fix:** None. A first flight that fills a long path takes seconds on a slow one, and sent bytes cannot be recalled: the window of de8415a ended live names that way.
- **What did not work:** Growth by up to a factor of 8 per round trip while the path shows no queue cut the lag over 1 s from 4.0 to 1.7 s in virtual time. But a token bucket passes the first flight at line rate:
  behind one of 0.5 Mbit/s with a burst of 32 KiB, live names ended in 4 of 7 runs. It was undone. Keeping the old route of a drain until the new one has caught up is untried.
- **Test:** `TestMediaIsTimelyOnANewLongLink` is an expected failure.
- **Cost:** This is a cost of the smaller window.
