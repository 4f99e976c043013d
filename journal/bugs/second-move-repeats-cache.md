# A second move made `subscribe` print the whole cache again

- **Found by** an independent model tester of the operator's tools, in the rehearsal of the upgrade from `0556bc2`.
- **How it showed:** A publisher and its viewer moved between two relays of that release, and within 2 s to a current one. `subscribe` printed about 150 frames again, up to 9 s old.
- **Cause:** That release states group 0 as the start of a track that has no group yet. The viewer took all groups before its first one for missing, and requested them from the next publication.
- **Fix:** Such a subscription counts as starting at its lowest group, or where the previous one stopped if that is lower.
- **Result:** In three runs, 25 to 30 frames were repeated, up to 1.5 s old, as [after any such drain](move-repeats-lines.md). Before, two of three runs had 145 and 150.
- **Test:** `TestSecondMoveRequestsNoGroupFromBeforeTheFirst`.
- **Cost:** None was measured.
