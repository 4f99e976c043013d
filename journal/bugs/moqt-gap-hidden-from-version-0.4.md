# A MoQT viewer at 0.4 misses the gap of a move without a fill

**Found by** a model tester of [the splice by object ID](../moqt-moves.md), which caused it. In 21 of 24 moves that left a gap, such a viewer lacked objects and got TRACK_ENDED.

**Cause.** The origin no longer restarted the name, and the MoQT output of 0.4 ignores an empty range within a group.

**Fix.** That record is assumed, so 0.4 reports the rest of the group as lost. All 24 moves now report their loss. The cost: viewers at 0.4 lose that rest even if the two logs adjoin.

**Test.** `TestMovedMoQTLogWithoutAFillKeepsItsIndices` asserts the record. It runs no relay of 0.4.
