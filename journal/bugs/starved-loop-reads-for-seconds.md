# A starved relay ran no timer for 10 s

- **Found by** a model tester's soak, with 300 busy loops on the core of 18 relays.
- **How it showed:** 188 late ends at relays, up to 13.6 s after the departure.
- **Cause:** Such a relay runs for 4 ms every 1.2 s. An iteration read up to 4,096 datagrams before any timer, and clients that dialed again filled the socket as fast as it was read.
  Between two ticks lay up to 55 ms of CPU time, of which reading was the largest part. The first guess, the media round, took 3%.
- **Fix:** An iteration stops reading at its second wait of 100 ms. One wait does not suffice, since the stamps that arrived during it would stay unread while their leases expire.
  Four soaks then had 48 to 104 late ends, which is weak evidence against one run. The rest is [the share itself](../ends-on-a-saturated-host.md#the-share-that-a-relay-needs), and handshakes and admin requests, which compete with the loop.
- **Test:** `TestStarvedLoopStopsReadingAtItsSecondStall`.
- **Cost:** None measured.
