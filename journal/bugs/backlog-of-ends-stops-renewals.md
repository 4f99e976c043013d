# A backlog of ends restarted other origins' names in `Watch`

- **Found by** reading, as a sibling of [the delayed ends](lease-report-delays-ends.md), and shown by its test.
- **How it showed:** 7,500 names end, which takes 10 s on a watcher's link. A cut of 0.4 s after 5 s also ended the name of another origin.
- **Cause:** No lease was reported while any end was queued.
- **Fix:** An origin that has lost no name since the stream last had no queued end is reported between the ends.
- **Test:** `TestBacklogOfEndsRestartsNoNameOfAnotherOrigin`.
- **The same origin:** Its other names restarted too, since its lease may not pass its ends. After 2.3 s of queued ends they now get leases of their own, up to 1,024 once a second: `TestBacklogOfEndsRestartsNoNameOfTheirOrigin`.
  A client keeps such a lease for one report beyond the origin's next. An old one then ended its name just after the backlog, so that report is sent twice: `TestBacklogOfEndsLeavesNoObsoleteLease`.
- **Cost:** Those leases delay the remaining ends by up to 0.15 s per second at 1 Mbit/s.
- **Still open:** More than 1,024 remaining names, whose leases would take the link from the ends: `TestBacklogOfEndsRestartsNoNameOfTheirLargeOrigin`. Ends by ID would shorten the backlog, but are a new message.
  A report follows each 64 KiB of ends, which is too rare below about 0.25 Mbit/s.
