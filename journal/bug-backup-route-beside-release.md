# A route stays on a backup link beside the first release (open)

- **Found by** an independent model tester of mixed meshes.
- **How it showed:** The preferred path passes a relay of 0556bc2. After a restart on that path, the route stayed on the backup link. No name ended.
- **Cause:** During the outage the release moved to this relay's claim. It leaves a working route only for one with fewer hops, and cannot claim that route back.
- **Not attempted:** Only a withdrawal or a stop of its proofs would move it. Either ends live names if the release has no other working claim, which its messages do not tell.
- **Test:** `TestRouteLeavesABackupLinkBesideTheRelease` is expected to fail.
