# Limits refused names and sessions that had been admitted

- **Found by** a model tester of 0.4 (`limits` 6, 7, 10 and 11).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| In a full table, a drain ended a name with a standby for good. | Only the second publication of a name was exempt, and the standby had that exemption. | The second and third publications of each publisher are exempt too. A later model tester showed the need for the third, with two drains 1.5 s apart. | `TestNameWithAStandbyMovesInAFullTable`, `TestEachPublisherOfANameCanMoveTwiceInAFullTable` |
| A restarted origin refused 3,750 of 30,000 returning names with `table-share`. | It lacks its predecessor's claims, so the names looked new. | The predecessor's live set says how many there were. Up to that count, a start is treated as a move. | `TestRestartedOriginAdmitsAsManyNamesAsItsPreviousProcess` |
| A drain of 47 MiB of one credential's names restarted 5,200. | The credential had one session's burst of bytes. | That burst applies to new names. Moves have one of all that the credential may hold. | `TestMoveOfAllThatACredentialMayHoldDoesNotWait` |
| A publisher that was killed and started again got HTTP 503. | Its dead session counted, and the limits on sessions checked no predecessor. | They check the credential's sessions, once for all concurrent arrivals. | `TestOnlyLiveSessionsCountAgainstALimitOnSessions` |

Three first attempts failed:

- The predecessor's live set is outside the new process's tree, so it arrives about 0.75 s after the table. A refusal for the share, and the review of provisional starts, now wait for it.
- The check of 3 s outlasted the Go package's dial, which has 3 s too.
- A session that was accepted after 1 s but served only after the check kept a publisher that failed over from its next address, and its names ended for 1.4 s. A model tester found that. After 0.5 s the session is now served beyond the limit, and closed if the silent one answers after all.

Suspending the share for a relay's first lease would have been simpler, but a tenant whose excess had been refused would then fill the table at each restart.

**What remains.** A live set does not name credentials, so such a tenant can take a part of the count from another that returns later. A publisher without a hop ID has no run, so with a standby it is still refused in a full table; its move is a restart anyway.
Three publishers that start in one instant give the winner a further publication, so its second move is refused (`TestSimultaneousPublishersOfANameCanMoveTwiceInAFullTable`).

A review of the last fix found that a session within the limit was checked, and could be closed, if another had been admitted beyond it before its handshake ended. The mark now belongs to the session (`TestSessionWithinTheLimitDoesNotBecomeExcess`).

A model that wrote expected failures found that a restarted origin still refused 250 of 2,000 names in half of its runs. The previous live set had arrived without a stamp, so it did not count.
It now counts for the new process's first lease in any case (`TestRestartedOriginAdmitsThePreviousNamesOfATenantThatReturnsLate`).
