# A backlog of ends restarted other origins' names in `Watch`

- **Found by** reading, as a sibling of [the delayed ends](lease-report-delays-ends.md), and shown by its test.
- **How it showed:** 7,500 names end, which takes 10 s on a watcher's link. A cut of 0.4 s after 5 s also ended the name of another origin.
- **Cause:** No lease was reported while any end was queued.
- **Fix:** An origin that has lost no name since the stream last had no queued end is reported between the ends.
- **Test:** `TestBacklogOfEndsRestartsNoNameOfAnotherOrigin`.
- **Limit:** The other names of an origin with a queued end still depend on that end. A report follows each 64 KiB of ends, which is too rare below about 0.25 Mbit/s.
