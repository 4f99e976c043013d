# A slow `Subscribe` handler caused false ends

- **Found by** an independent model tester of the clients.
- **How it showed:** With a handler of 100 ms on a track of 2 MB/s, `Watch` on the same client ended and restarted live names every 16 s, and another subscription froze for 4.8 s.
- **Cause:** The handler ran in the stream's reader. Unread groups used up the connection's flow control credit, which blocked the lease reports.
- **Fix:** Readers only fill the cache. The handler has a goroutine of its own, and skips groups that have had a successor for 5 s. The other subscription's longest pause was then 46 ms.
- **Test:** `TestBlockedHandlerDoesNotStopAnotherSubscription`.
- **Cost:** A client can hold up to 256 MiB for slow handlers, and starts a goroutine whenever an idle handler gets data.
