# Media is seconds late on a new long link (open)

- **Found by** an independent model tester of the fixes.
- **How it showed:** At 8 Mbit/s, frames were up to 7.6 s late over a round trip of 1 s (de8415a: 1.7 s). None was lost.
- **Cause:** Probably the initial media window of 32 KiB.
- **Fix:** None tried. The larger window of de8415a ended live names on slow links, which is worse.
- **Test:** `TestMediaIsTimelyOnANewLongLink` is an expected failure.
- **Cost:** This is a cost of that smaller window.
