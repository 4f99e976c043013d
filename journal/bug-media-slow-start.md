# Media is seconds late on a new long link (open)

- **Found by** an independent model tester of the fixes.
- **How it showed:** At 8 Mbit/s, frames were up to 7.6 s late over a round trip of 1 s (de8415a: 1.7 s). None was lost.
- **Cause:** The media window starts at 32 KiB and doubles per round trip. A trace in virtual time shows five round trips until it carries 8 Mbit/s over 1 s, and no other limit.
- **Fix:** None. A first flight that fills such a path takes 8 s on one of 1 Mbit/s, and sent bytes cannot be recalled: the window of de8415a ended live names that way.
  A jump from the first flight's measured rate was rejected without a trial, because a token bucket passes that flight at line rate.
- **Test:** `TestMediaIsTimelyOnANewLongLink` is an expected failure.
- **Cost:** This is a cost of that smaller window.
