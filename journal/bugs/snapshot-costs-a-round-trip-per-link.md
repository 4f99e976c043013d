# After a partition, a start took a round trip per link

- **Found by** the simulation: `general`, seed 1100009820.
- **How it showed:** On a line with 0.8 s of delay, a name started 3.17 s after two relays had returned.
- **Cause:** The live set had changed during the outage, so each relay needed a snapshot. Only a child got that at once, a relay takes no parent without a stamp, and a stamp waits for its version. Each link was thus crossed three times in turn.
- **Fix:** A peer that was a child when the stamps stopped gets the next version like a child. That schedule now takes 1.45 s.
- **Test:** `TestSnapshotCrossesALineWithoutARoundTripPerLink`.
- **Cost:** At most one needless snapshot per origin and former child, if that has taken another parent.
