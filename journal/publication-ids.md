# IDs that are both an identity and a rank

## Problem

An ID identifies a publication within its origin, and orders the publishers of a name. Relays of 0.3 and 0.4 use it for both, so neither can get a field of its own.
A standby that moves needs a new ID below the winner's, which is a time in the past. Version 0.4 took one just above the old ID, where the same relay had used IDs for other names.
Names were then [stale or missing for good](bugs/reused-publication-ids.md). A relay stores nothing, so a process cannot know what its predecessor used.

## Options for the origin

Only the last was built. The figures of the others are estimates.

| Option | Why not |
| --- | --- |
| Always send the names of such IDs. | A receiver of 0.4 still links the member to the old name, after a snapshot or the removal of the old set. |
| A random range in the gap to the winner | With 2,000 names and a gap of 500 ms, two processes overlap in about 1% of restarts, and then for hundreds of names. A gap of 4 ms has no room. |
| Ask the peers for the predecessor's IDs. | They offer its live set only within its lease, and a relay behind a partition knows more. The origin does avoid the members that it is offered. |
| Give each standby the highest ID, and continue the winner above it. | Each move of a standby would restart the name at 0.3, and for a winner without a run. |
| **IDs from after the start of the process, or else from 2^44 values that stand for no time** | Chosen. Only the order among a name's publishers matters, and the oldest may go as low as it likes. |

Bit 1 separates these IDs from the sequence, so a process need only remember their ranges. At 4,096 ranges it merges the nearest ones, which loses room and forgets nothing.
The sequence now has 512 IDs per millisecond instead of 1,024.

One case remains a matter of chance. The second of three publishers must stay between two dated IDs, which can both precede the process. It collides only with a range that the predecessor took in the same interval for the same reason,
or with the IDs of a predecessor of 0.4. It then matters only at a receiver of 0.3 or 0.4 that still has the old name.

## Options for a move that undoes a takeover

| Option | Why not |
| --- | --- |
| Mark the move as unranked, so that the newer publisher's origin continues above it. | It needs a run, restarts three times at 0.3, and two publishers that move at once exceed each other. |
| The move's origin lowers its ID when the newer claim arrives. | Distant relays have restarted by then, and 0.4 takes the newer publisher for a standby. |
| The lowest ID that the process can take | It would also cover partitions, but 0.4 sends the claim of an ID that is 30 s old behind all tables. |
| **1.5 s behind the clock** | Chosen. It needs nothing of other relays. |

## The receiver

The first version unlinked all members of a set at a snapshot after 15 s without a stamp, and asked for the names again. A claim can overtake that snapshot, so each relay of a line discarded a name that it had just received.
That cost a round trip per hop: `snapshot-along-a-line` started after 3.18 s. A set now loses its links at the first snapshot or claim, whichever comes first. So that later claims can be trusted, a relay passes on none while all sets of their origin are that old.

A mark in the incarnation of origins that reuse nothing would spare them the repeated names. It was not built: a clock that is set back repeats IDs in any version.

## Ranks at a relay that lacks the old publication

The family `ranks` has up to four publishers per name, and compares their final order with that of their starts. Version 0.4 restores only the winner, so a standby that returned to its restarted relay passed all other standbys.

| Option | Result |
| --- | --- |
| Continue each passed standby above it too. | Not built: the new IDs would have to keep their own order across origins, and an origin of 0.4 would give a standby the highest. |
| **The neighbors report the previous rank, and the origin takes an ID there.** | Chosen. It also serves a winner without a run, whose ID cannot change unseen. |

| State | Schedules of `ranks` that fail |
| --- | --- |
| Without the report | 39 of 500 |
| With it, for IDs that are too high | 16 of 2,000 |
| A move continues no silent publication, since a corrected ID lingers for 2.75 s. The condition for "this ID was corrected" was wrong, so relays restored the standby as a winner. | 38 of 6,000 |
| That condition compares arrival times. A move continues the publication that arrived last, not the highest, since IDs now also fall. IDs that are too low are reported too. | 5 of 6,000 |

Two of those five had a client that moved within 50 ms of its start, before its next relay could know of it. The check now takes that move for the start.
Only unranked IDs are reported. A correction passes the same publications in the other direction, so reports of all IDs would never end.

An origin used to mark IDs as unranked only in its first 4.55 s. It now does so whenever it knows no earlier publication of the run, unless the name has one whose run was lost at 0.3.

## Attempts at two remainders

| Remainder | Attempt | Result |
| --- | --- | --- |
| A middle standby can take an ID of an earlier process. | It takes the highest ID as an unranked one, and the winner is restored above it. | Its test passes, but 4 of 300 `ranks` schedules lose their order, against none. A relay of 0.3 knows no ranks, so by reading it would see a takeover in each such move, and only it and 0.4 suffer from a reused ID. Not kept. |
| A restarted relay announces a standby that returns before the winner. | In its first 2.75 s, a restarted relay holds the starts of its own unranked publications. | 1,000 `moves` schedules had 9,699 restarts instead of 9,767, and its test still failed; the reason was not traced. It would delay every returning publisher, and a winner has 4.55 s to return while a start has 3 s. Not kept. |
