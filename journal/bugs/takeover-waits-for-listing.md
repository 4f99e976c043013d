# A takeover of a large table waited for listings

- **Found by** an independent model tester of the fix in standby-end-is-lost.md, before any release had it.
- **How it showed:** A takeover of 12,000 names over 1 Mbit/s took 9.3 to 10.8 s instead of 6.05 s.
- **Cause:** The starts filled the packets, and a takeover sets a gate, so each one requested a listing. Those shared the uplink with the starts.
- **Fix:** A gate needs a listing only if the name is absent. The takeover takes 6.07 s.
- **Still open:** A reconnection with 5,000 names takes 4.3 s (de8415a: 2.3 s). Exempting starts that arrive after the gate gave 2.3 s, and was undone because [names reappeared](start-and-end-in-one-backlog.md).
- **Test:** `TestTakeoverInEitherDirectionNeedsNoListing`. Expected to fail: `TestUnlistedQueuedStartIsTimelyDuringALongBacklog`.
