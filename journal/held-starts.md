# Holding the starts of a contested backlog

## Problem

`production` on `deep` with a standby for a quarter of the names had false ends in its cold table. A log line per tick and takeover showed that no lease expired.
Each was a takeover over 8 s after both publishers began. Nearly all followed the newer claim at once, so that claim was late. A few had waited up to 7 s for [a table that was still arriving](../docs/publications.md#what-subscribers-see), because late stamps had made their publication look old.

The takeovers caused much of that lateness. With 150 relays on 8 cores, 50,000 publications of different names took 3.8 to 4.2 s, and as many with 10,000 rivals 9.3 to 9.6 s, for 900,000 takeovers.
The profile of the difference is flat: visits of siblings, waits, the marks of standbys, packets and page faults.

## Options

One run per figure, with 150 relays on 8 cores and the seed 41002.

| Option | Cold table, s | Takeovers, thousands | False ends |
| --- | --- | --- | --- |
| None | 9.3; 9.6 | 910; 892 | 21,815; 32,861 |
| No request for the stamps of a gate | 9.4 | 896 | 23,219 |
| [The move of a starved thread](processor-migration.md) alone | 9.2 | 872 | 12,656 |
| A claim that follows its listing by over 750 ms starts nothing until the members listed before the hold have theirs | 9.0; 8.1 | 543; 488 | 1,403; 0. With 600 relays on 32 cores 143,468. |
| The same from 250 ms; for any claim | 8.8; 10.0 | 474; 425 | 36; 7,239. Those holds began before most members were listed, and ended early. |
| **From a backlog of 4,096 claims, every start of that backlog waits for all of it** (with the move) | 7.5 | 238 | 0. With 600 relays 2,721. |

The last then got the rule that a takeover in such a backlog waits for no table. That was not measured alone.
On an idle machine with 32 cores, these did not move the last takeover beyond the spread of about 1 s between runs: the full window towards an overloaded peer, no class of late starts, no stamp requests during a hold,
a hold before the relay is late, and no pause for queued ends. The third and the fifth together ended the bulk of the takeovers a second earlier in two runs, and were not kept: the request is what makes an origin confirm its publisher.

| Not built | Reason |
| --- | --- |
| Sending contested claims first | A relay knows of a contest only once it has both claims. The two claims of the worst pairs meet in the middle of the mesh, when that has its whole table. |
| A hash of each name in the live sets | It would let every hop send a rival first. It is a new message, and [marks for all starts](move-marks.md) once doubled the bytes of a preload. |
| Leaving out a takeover that is late | Relays would disagree about the publisher for good. |

The hold needs a contested name, so a storm without standbys is not delayed, and a late relay, so neither is one behind a slow link. Starts from 3 s after its beginning pass it, and so do the relay's own.

## Results

| `production` on `deep` with a quarter of standbys, 32 idle cores | Seeds | Cold table, s | Restarts, millions | False ends | Storm's starts, p99 in s |
| --- | --- | --- | --- | --- | --- |
| 175739a4 | 9301; 9302 | 10.7; 8.9 | 5.0; 5.1 | 381,150; 1,982 | 1.7; 1.5 |
| With the hold and the move | 9301 to 9303 | 7.3; 6.7; 7.3 | 2.3; 2.5; 2.4 | 0; 0; 0 | 1.9; 1.8; 1.8 |

The three passed without a late start. The builds did not alternate.

## What remains

**The hold does not bound a takeover.** An origin starts its own names before any live set can show a backlog, and other relays about 7% of theirs. For that relay, the history in which a rival's claim is in the backlog and the one without a rival
have the same input until the claim arrives. Such a name restarts when it does, and the checker counts that as a false end from 8 s on.
So the claims of a contested backlog must cross the mesh within 8 s. In the run with 2,721 false ends they took about 8.5 s. The first run on the idle machine, whose memory had never been touched, had 1,374 with the final rules. Admission cannot enforce that bound, since all origins admit their names in the first 0.2 s.
`TestNameThatStartsBeforeItsBacklogShowsRestartsInTime` is an expected failure for it.

**Cost.** In such a backlog the median start comes with the last claim: 8.0 s in the run with 2,721 false ends.

## One slow link holds all starts

A model tester found this cost of the first version. With one takeover in a backlog behind a link of 1 Mbit/s, a relay with a quarter of a core started another origin's uncontested names after 5.7 to 7.4 s, in 4 of 4 runs. Without the hold that took 0.1 s.

Only a higher ID can end a publication, and the live sets list the IDs whose claims are missing. The table has one run per figure with 150 relays on 8 cores of a busy host, and the seed 41003.
The number of takeovers is the steadier figure: the time of the cold table varied by 2 s with the other load, and false ends begin at 8 s.

| What passes the hold | Takeovers, thousands |
| --- | --- |
| Nothing, as before | 268; 207 |
| A claim that follows its listing within two ticks | 435 |
| **An ID above all missing ones, also later in the hold** | 261 |
| Either | 422. With 600 relays on 32 cores it had 16,622 false ends, after 10.6 s. |
| Only a claim that is both | 270 |
| An ID above all missing ones, from 3 s after the hold began | 288 |

That a timely claim is no part of a backlog was a wrong guess. A relay passes on a live set about as late as the first claims, so many claims of a cold table look timely.
A hold that ends once the backlog waits for a link was not built: a relay cannot see why its peer is slow, and the late claim ends the name either way.

With three other seeds, alternately, the cold table took 8.0, 7.4 and 8.0 s before the rule for IDs, and 7.8, 7.7 and 6.9 s with it. Those had 184, 317 and 256 thousand takeovers against 314, 266 and 278, and no false end.

With 600 relays on 32 cores and the seed 9301, both builds reached the limit of 8 s on a slower host, in one run each:

| Build | Cold table, s | False ends | Storm's starts: p99 and maximum in s | Late starts |
| --- | --- | --- | --- | --- |
| 22a92d4b | 8.3 | 51 | 2.48; 3.36 | 24 |
| With the rule for IDs | 8.3 | 15 | 2.50; 3.45 | 5,360 |

With that rule, the tester's case starts those names after 0.10 to 0.16 s. `TestBacklogOfASlowLinkDelaysNoStartOfAnotherOrigin` fails without it.

**Still open:** a start waits for the slow link if the origin behind it has listed a higher ID before that start's claim arrives, within 3 s of the hold's beginning. That takes a further start there, and a long path or a slow clock at the other origin.
The missing claim can then be a real rival. `TestLaterStartBehindASlowLinkDelaysNoStartOfAnotherOrigin` is an expected failure.
