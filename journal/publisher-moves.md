# A move is no restart

## Problem

A publisher that changed relays started a new publication, which subscribers saw as an end and a start. With real video, a drain of the origin took the player offline and made
`moq export` exit in three of three runs. `moq-relay` with a drain timeout kept both running.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| The publication keeps its ID at the next origin. | An end is final for a name and an ID from any origin, also at 7e914c8, so the close of the old session would end the new one. The new origin must also know the old ID, which a restarted relay does not. |
| The Go client presents a ticket from its old origin. | It does nothing for other clients, and relays share no secret. |
| A mark per publication in the live set | It would cross 7e914c8, but it doubles the members with random IDs, on the path that must stay cheap in a storm. |
| **Each claim states a hash of the credential and the hop ID.** | Chosen. IDs, ends and gates stay as they are. Each relay decides for itself, and the new origin needs no knowledge. |

A continuation is a takeover of which watchers are told nothing, and shares its code with twins. It works in both directions, because a start in transit can reach the old relay last,
and a restarted process can mint the lower ID. That replaced the client's repair of that order. Its wait for the old session's starts stays for relays of 7e914c8.

## A conflict with an earlier promise

A relay that restarted after a crash ended its old broadcasts after 0.5 s. It cannot know by then whether their publishers will return within the lease, so that promise and this one exclude each other.
The old live set now keeps its lease, as it already did after a drain. In the script `origin-restart.txt`, the end moves from 0.72 s to 4.3 s after the kill. The final version, its grace period and the report of a predecessor's drain are gone.

That exposed a bug which the 0.5 s had hidden. A successor whose clock was set back repeats IDs, and its live set then renewed its predecessor's names (`TestSuccessorThatRepeatsIDsKeepsItsNames`).

## Ranks

An origin mints a standby's new ID just above the old one. A restarted relay cannot, since its predecessor's claims do not return to it.

| Option | Why not |
| --- | --- |
| The client states its rank or age. | Only the Go package could, and an ID near the old one collides with the predecessor's. |
| A rank beside the ID | 7e914c8 would order publications differently for good. |
| Peers return the predecessor's standbys. | Each returning publisher would wait for the table, with its lease running. |
| **The winner's origin continues under a higher ID.** | Chosen. It needs two bits in the run. Subscribers of the restarted relay itself can see the standby first. |

The family `moves` found the rest. Its publishers move far more often than real ones.

| State | Schedules with a restart |
| --- | --- |
| First version | 63 of 1,000 |
| The standby also waits if the winner has no route; the winner's old ID ends late; a standby's record outlasts its claim. The check exempts names with a standby at a relay that has just started. | 53 of 3,000 |
| A lower ID continues one without a route. The family gets exact wall clocks, since a restarted relay with a wrong one reorders publishers. | 17 of 3,000 |
| A process in its first lease takes no remote end for the end of the run, and marks all its IDs as unranked. The check also exempts names with several sessions at a relay that has just started. | 5 of 5,000 |
| A winner that has moved meanwhile restores its rank too; a possible standby does not. | 19 of 20,000 |
| A standby that moves again stays unranked. | 3 of 20,000, from the unused seed 200,000 |

In those three, a name with a standby has further moves within seconds of a relay's crash or restart. One more schedule of that run left an unannounced route behind.
`faulty-moves`, which checks the four promises under all faults, passed 10,000 schedules from the same seed.

### Neighbors report the rank

If winner and standby share the restarted relay, the winner's origin has neither old publication, so nobody restored the rank: 9 takeovers in 5 restarts.

| Option | Result |
| --- | --- |
| The Go client states the age of its publication. | Not built: `moq-cli` would still take over. |
| Each relay orders by the oldest ID that it knows of a run. | Not built: a relay that starts later would announce the other publisher for good. |
| **A neighbor that has run for a lease tells the origin which ID is outranked.** | Chosen: one item on the control stream. It replaces the origin's guess of whether its own publication is the standby. |

That exposed that the end of the winner's previous ID could outrun the claim of the next, so an origin now defers the end of any publication that it continues itself.
A first version omitted the standby's ID from the report. An origin that could not reach the standby then minted a new, still lower ID every 14 ms (`faulty-moves`, seed 203478).
Subscribers of the restarted relay itself can still see the standby in between.

The three schedules had two causes, and 25,000 further schedules showed two more.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 200397 | The standby's 2.75 s ran while the winner had no route, and its mark vanished with its earlier session. The winner returned after 4.1 s. | The mark is kept, and the timeout runs only while the winner has a route. |
| 202731, 203531 | No standby was involved. The client closed its previous session, which had the higher ID, although its next relay had crashed. | The Go package, and its model, close it only once a later session answers after the overlap. |
| 311155 | A restarted relay first showed the standby, marked the winner as one, and reported that after its first lease. | A run's next publication inherits no mark. Marking nothing in the first lease failed the seeds 400665 and 409717, and nothing beside a local publication 600609. |
| 207168 | The winner lost its route and fell back to an older session, whose ID was below the standby's. | Such a fallback marks the standbys that it passes. |

Seed 407670 remains, in which two origins mint the same ID for a moving standby, and so does 307500. There a publisher moves twice within 1 ms, so its older session has the higher ID. That session closes while a crashed transit relay hides the other one, which is taken for a lost session.

The final rules pass 13,000 further schedules of `moves` and 2,000 of `faulty-moves`.

Restoring the rank for any origin that knew no predecessor was a mistake. Behind 7e914c8 runs are lost, and the winner's new ID was a restart without a route change.

## Real video

ffmpeg, `moq` 0.14.10 and `@moq/watch` 0.4.6 in Chromium, on 8 relays and 3 cores of a busy machine, at 400 kbit/s.

| Fault | Player | Recorder |
| --- | --- | --- |
| Drain of the origin, three runs | Live, no freeze over 0.25 s | Running, with every frame |
| Rolling restart, three runs | Offline only at the two exits of its own relay, with freezes of 0.95 to 1.4 s | Running, with every frame |
| The same on `moq-relay` 0.17.10 with a drain timeout of 2 s, one run | The same two exits, 0.9 s each | Running, with every frame |

The player only logs GOAWAY, on every version of moq-lite and of the IETF drafts, also in `@moq/net` 0.3.4, the newest that could be installed. That version does not offer moq-lite-06. It reconnects 0.5 to 1 s after its session has closed. No relay can keep it live through its own exit.

The recorder at first exited at the drain of its own relay, but only after the publisher had moved. `moq-net` splices two routes only if their first hops are equal, and that was the publication ID.
Clients that exclude a hop now get an ID derived from the run. Go clients of 7e914c8 compare and remember the real ID, and exclude none.

## A table that outlasts a lease

After a move of `Watch`, a name that the next relay has yet to repeat looks like one that has ended.

| Option | Result |
| --- | --- |
| The relay first sends its recent ends. | Not built: a restarted relay has none. |
| A digest per origin | Not built: one change voids it. |
| **A second stream with the IDs alone** | With 5,000 names of 227 bytes at 0.5 Mbit/s, no false end in 10 s, against 3,560. |

It costs the relay a second scan, so only views of 1,024 names use it. It does not help where the relay's CPU is the limit, as when thousands of watchers move at once.

## What stays open

- **A name that is published again under the same hop ID during a long outage restarts twice.** Its listing confirms the old publication before the end arrives. `06a01a73` discards the announce stream
  once the leases have expired, and requests all names again. That passes the test, but fails four others: a client that refuses or ignores the request is no longer closed, and two tests of large listings differ. By reading, it would also make a standby the winner. It was reverted.
  Keeping the publications and making the listing the announce stream would avoid that last effect. It was not built: moq-lite-04 does not mark the end of a listing, so names that have ended would
  stay for a timeout. The two restarts follow two real changes, and the name has a publisher throughout.
- **A new run under the same hop ID and credential, without a viewer, is a move.** One history has a process that reconnects after a crash of its path, the other a process that was killed and started again with the same `--hop`.
  In both the relay gets silence on one session, and the same name, hop list and credential on another. The first requires no restart, and the second one. Only frames differ, and a relay knows no track name without a viewer.
- **A standby that stays at a draining relay starts only after it has reconnected.** Evidence from after its gate would keep it announced beyond 5 s after SIGTERM. One that has a destination or a fallback address moves, and starts in time.
- **An end that waits in its client, or is lost in a downlink cut, is late.** That is a choice and no impossibility: [only answers as evidence](publisher-confirmation.md) removes it, and ends congested publishers.

## Rules that were tested for removal

Fourteen rules of `announce` and `publisher` were switched off in turn. Ten fail a test of the core. Two others, the standby's wait after a stall and the slow state of a gated standby, were added for failures outside those tests.
No failing test is known for `isLost` in `isExpectedToStart`, or for `hasJustEnded` in `Publish`. They were not run against the simulation or real processes, so they stay.
