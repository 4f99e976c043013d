# A pause restarted a whole table behind a long link

- **Found by** an independent model tester of the core.
- **How it showed:** After a pause of 6 s, all 10,000 names behind a round trip of 440 ms restarted. The simulation also showed that a new subscriber got expired names during the wait for renewals.
- **Cause:** The wait was a fixed 400 ms, and applied from 8,192 publications on.
- **Fix:** It covers the link's round trip, up to 800 ms, and grows with the table without a step. No expired publication starts at a subscriber.
- **What did not work:** The same wait for tables of all sizes failed 170 of 8,000 schedules, which require the ends of a small table within a tick of the resumption. Small tables therefore still restart, and so do those behind a round trip of 800 ms or more.
- **Test:** `TestPauseBehindALongLinkRestartsNoBroadcastOfALargeTable`, `TestNewSubscriberOfAResumedRelayGetsNoExpiredBroadcast`.
- **Cost:** Behind a long link, overdue ends wait for up to 800 ms of their 1 s. Tables from 500 publications on now wait too.
