# A move ended a live name if its claim was late, and the pacer made it late

- **Found by** a model reviewer, who reproduced both in virtual time.
- **How it showed:** With 3,000 starts ahead of a move's claim on a slow link, the name was absent for 1.7 s. When an origin of 5,000 names crashed and its publisher moved 2.5 s later, a relay that ran every 40 ms ended 3,956 of them.
- **Cause:** Only its claim says that a publication continues another. Claims are bulk work, and ends and expiries are urgent. The near expiry also selected the pacer's longest pause, which delayed those claims further.
- **Fix:** [The live set marks each move](../move-marks.md), and its stamps renew the previous publication. The pacer's exemption for draining origins is deleted.
- **Test:** `TestMoveWhoseClaimWaitsBehindABacklogEndsNothing`, `TestLateRelayEndsNoNameWhosePublisherMovesAfterACrash`, `TestPublisherThatLeavesBeforeTheClaimOfItsMoveEndsInTime`, and `TestMovesWhoseClaimsOutlastTheLeaseEndNothing` on whole relays.
- **Cost:** Two more changes of a live set per moved name, of about 8 bytes each, and the previous publication stays in all tables for up to 15 s longer.
- **Still open:** A move to a relay that lacks the previous publication, as after its own restart, and a claim that is over 15 s late (`TestMoveWhoseClaimOutlastsItsMarkEndsNothing`).
