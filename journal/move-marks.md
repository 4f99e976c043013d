# The live set marks each move

## Problem

A start that is only late must cause no end. But a relay learned of a move only from its claim, which waits behind other claims, while the previous publication's end and expiry wait for nothing.

## Options

| Option | Result |
| --- | --- |
| No pause of the pacer for an unreachable origin | A reviewer's one-line trial took 3,956 false ends to 0. It does not help on a slow link, and gives up the pause that protects the ends of a partition. |
| Send the claims of moves first | Not built. They can be the whole backlog, and it is in flight on one stream. |
| The previous origin renews its publication on the evidence of the next one | Not built. It has exited after a drain or a crash. |
| A new item of the live set, behind a capability | Not built. It would stop at each relay of an earlier version. |
| **A silent member whose ID is a hash of the name and the run** | Chosen. Earlier versions forward it and give it no meaning, as with the mark of an unconfirmed publication, so nothing is negotiated. |

The hash is SHA-256, since a client that could forge another's mark could prolong that name. The member must be silent, or earlier versions would wait for its claim. It thus cannot say whether its publisher is slow, and always lags by 1 s.

| Case | Before | After |
| --- | --- | --- |
| 5,000 names, relays that run every 40 ms, a crash | 3,956 false ends | 0 |
| 2,500 names of 500 bytes, 1 Mbit/s from the next origin, a crash | 2,316 | 0 |
| The same with a drain | 1,140 | 0 |

## What failed

- A predecessor's mark deferred the end of its successor, for a lease if that origin had crashed. Only a mark from after a publication's start now defers its end.
- A renewal continued after the claim had arrived, so a relay kept a silent publication beside a successor with a lower ID: 28 of 4,500 schedules did not converge, and 8 of 2,000 with 0.3 had a false end.
  The renewal now stops at the claim, a silent publication yields at once, and an origin that knows of a lower ID ends its publication as before.
- Exact leases for `Watch` were built and removed. A relay reports an overdue origin every 50 ms, and a `Watch` applies its own lease only after 250 ms without input. The fault test covers that.
- The first version also marked each start whose origin might lack its predecessor. That was every start with a hop ID, and so every name in the preload of a new mesh.
  With 60 relays of `production-uneven`, a link carried 1,020 kB in the preload and 212 kB in the steady phase, against 564 and 9 kB at d9f5f8de. With 600 relays it caused false ends and stale names.
  Only a start with a known predecessor is now marked (`TestOrdinaryStartsAddNoMoveMarks`), which gives 555 and 10 kB. The benchmark of the core had not shown it, since its publishers have no hop ID.
