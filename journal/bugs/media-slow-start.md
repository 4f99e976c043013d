# Media is late on a new or idle link

- **Found by** independent model testers of the fixes and of the operator's tools.
- **How it showed:** At 8 Mbit/s, frames were up to 7.6 s late over a round trip of 1 s (de8415a: 1.7 s). A drain that moved 24 Mbit/s to an idle link of 300 ms paused them for up to 1.3 s.
- **Cause:** The media window starts at 32 KiB and doubles per round trip. A trace in virtual time shows no other limit.
- **Fix,** for a drain or another planned move: the previous route delivers for up to 5 s while the new one is behind. A draining relay whose peers all have other routes waits for that, within its time limit.
  At a round trip of 300 ms, a drain added 0.02 s to the lag of 8 or 24 Mbit/s, against 0.9 and 1.7 s before and 0.01 s on de8415a. At 600 ms it added 1.5 to 2.2 s, against 3.1 and 0.6 s.
- **What did not work:** Growth by up to a factor of 8 per round trip while the path shows no queue cut the lag over 1 s from 4.0 to 1.7 s in virtual time. But a token bucket passes the first flight at line rate:
  behind one of 0.5 Mbit/s with a burst of 32 KiB, live names ended in 4 of 7 runs. It was undone.
  Releasing the previous route when the new one first had the newest byte left a pause of one round trip.
- **Test:** `TestDrainingTransitRelayDeliversWhileTheOtherRouteIsBehind`.
- **Cost:** Both routes carry the media meanwhile, and such a drain can take its full time.
- **Still open:** First media, and media after a failure, have no previous route (`TestMediaIsTimelyOnANewLongLink`). That test needs about 250 KB in flight when only the first 32 KiB are acknowledged.
  The token bucket above acknowledges those just as fast and then queues the rest for 4 s, so no sender can meet it without false ends there.
