# The viewers of one client revoked another client's notice of a takeover

- **Found by** a model tester of [the notices](../takeover-notices.md), with real processes.
- **How it showed:** One client had 40 viewers, and the only viewer of another was cut off before a failback. `Shutdown` succeeded in 2 of 2 runs, although that viewer had 58 of 196 frames. With 4 viewers it failed correctly.
- **Cause:** From its 17th query on, a client used the 16 shared IDs, and the revocation of a shared ID matches every notice with its remainder.
- **Fix:** All viewers of a client send one notice for a log and successor, and the last one that returns revokes it. The client's lower limit is deleted.
- **Tests:** `TestManyViewersOfOneClientRevokeNoNoticeOfAnother`, `TestClientRevokesItsNoticeOnceEachOfItsViewersHasReturned`.
- **Cost:** None measured. A client again has one query for the head outstanding at a time.
- **Later:** [The shared IDs were replaced](large-audience-hides-a-notice.md).
