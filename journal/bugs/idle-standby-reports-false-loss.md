# A publisher that was idle during a takeover caused a false loss

- **Found by** an independent model tester of frame delivery. The fix in `short-takeover-skips-lines.md` caused it.
- **How it showed:** After a takeover of over 2 s, `Subscribe` warned and returned `ErrFramesMissing` although every frame had arrived.
- **Cause:** The viewer inferred a gap between two productions from group numbers. An open group counted as incomplete, and other tracks use numbers too.
- **Fix:** Only the publisher knows where a production ended. It derives the next production's ID from that end and the next first group, and relays already pass the ID on.
  A viewer that derives the same ID from its own position has missed nothing. This also applies after an outage.
- **Result:** On real processes, an idle `publish` had the warning before and has none now. With a second track, 2 of 2 viewers failed before and none of 6 now. A takeover that loses frames still fails.
- **Test:** `TestNextProductionShowsWhetherASubscriberHasMissedFrames`, `TestCompletionFailsIfAProductionEndedWithMissedGroupsDuringATakeover`.
- **Cost:** A publisher keeps 32 bytes, plus map overhead, for each of up to 65,536 ended tracks. The check has 20 bits, so it misses about one such loss in a million.
  A viewer that has missed a whole production is told of a loss even if that production had no frame.
