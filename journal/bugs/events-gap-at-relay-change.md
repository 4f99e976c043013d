# A change of relays lost short broadcasts, and delayed ends and returns

- **Found by** the checks of the fleet, and repeated by an independent model tester.
- **How it showed:** No event for a broadcast of 1 s, an end after 5.8 s, and a live name that returned after 5.3 s.
- **Cause:** For the 2 s in which a relay was silent, nobody recorded changes. A relay keeps them only from its first stream on.
- **Fix:** The other two streams are already open. An end waits at most 400 ms for a silent relay of this version.
- **Test:** `TestPauseOfAFollowedRelayLosesNoShortBroadcast`, `TestPauseOfAFollowedRelayDelaysNoEndPastFiveSeconds`.
- **Cost:** Ten heartbeats a second per stream. For a silent relay of 0.4 the wait is up to 800 ms.
