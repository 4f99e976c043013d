# A JavaScript WebSocket subscriber stalled after many cancellations

- **Found by** a model developer, with the real library.
- **How it showed:** A subscriber of 5 MB/s stalls after about 70 unsubscriptions, and is closed 30 s later.
- **Cause:** `@moq/qmux` ignores data and resets for a stream that it has cancelled, and returns no credit for them.
- **Fix:** No sender that keeps to the stated limit can avoid this, since bytes in flight at a cancellation are unavoidable and each shrinks the window for good. The library does not count them against its limit either.
  The relay therefore exceeds the limit by a quarter of the window if it is blocked, the script has answered a ping, and over half a window may have gone to cancelled streams since the client last caught up.
  With the real library, a subscriber of 5 MB/s stalled at its fifth subscription before, and completed 300 after.
  The estimate of the ignored bytes never exceeds those without credit. Before that bound, a client that credits every byte could get too much, in 3 of 100 runs of the second test below, and since then in none of 600.
- **Failed attempt:** A wait of 0.75 s before every refund did not get through 600 subscriptions in 200 s.
- **Test:** `TestClientThatCancelsGroupsKeepsItsSession`, `TestCancelledGroupsDoNotRaiseTheLimitOfAClientThatStopsReading`. Their client is a scripted model that enforces its limit.
  Expected failures: `TestClientThatCancelsHalfAWindowGetsNoMoreThanItsLimit` and `TestClientWithoutPingsThatCancelsGroupsDoesNotStall`. The library and a client that enforces its limit can send the same frames, so a relay cannot serve both.
- **Cost:** A client that cancels that much and then stops reading for 0.75 s, while it answers pings, closes its session with a flow control error. QMux 00 has no ping, so its sessions still stall.
