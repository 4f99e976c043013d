# A route stayed on a backup link beside the first release

- **Found by** an independent model tester of mixed meshes.
- **How it showed:** The preferred path passes a relay of 0556bc2. After a restart on that path, the route stayed on the backup link. No name ended.
- **Cause:** During the outage the release moved to this relay's claim. It leaves a working route only for one with fewer hops, and cannot claim that route back.
- **Fix:** Once the preferred path has been stable for 2.5 s, a relay whose route uses a backup link, or one with a cost, withdraws the claim from its parent. It restores it after 1 s if no claim follows, and does not repeat that until the tree changes.
- **Second find:** That wait was 4 s at first, and followed the 4 s for which a healed link is avoided anyway. Two of 50,000 simulated schedules thus had the withdrawal 8 s after the repair, when routes must have converged. It is now the time that rules out a count to infinity.
- **Rejected:** Withholding proofs would also move the release, but it would spend 2 s of the lease of every relay behind it.
- **Test:** `TestRouteLeavesABackupLinkBesideTheRelease`, and `general-61033774` and `general-61034255` in `TestRecordedSchedulesPass`.
- **Cost:** The release has no route until its probe is answered, so its frames pause for that long. That was not measured.
