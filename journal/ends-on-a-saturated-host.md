# Ends on a saturated host

Long names with a partition on 170 relays and 2 cores left [stale names](ends-before-starts.md#stale-names-beyond-the-overload-cases) that several thresholds had not removed.
A log line per tick, expiring cohort and write, and a profile of both cores by time, showed the causes. The steady load takes 1.5 to 1.7 of the 2 cores. Other work shared the machine, and each figure is one run.

| Cause | Evidence |
| --- | --- |
| [A lost origin keeps its path](bugs/lost-origin-keeps-its-path.md), so no relay paused. | At most 37 of 340 ticks per half second were in the pause. Bulk work took 20 to 30 MB in each half second before the expiry, and 3 to 5 MB with the pause. |
| [The saturation meter](bugs/saturation-meter-saturates-the-host.md) | 12% of the host in the second before the expiry |
| The waits of expired publications grew in steps, into fresh memory. | 9% of the host during the expiry |
| [Huge pages](bugs/huge-pages-stall-a-starved-relay.md) | 28% of the host during the storm |

The invariant is that a pause follows from the leases, and not from the routes: overload delays the detection of a failure beyond a lease.

| Build | Stale names | Latest end, s |
| --- | --- | --- |
| 175739a4, three of them with the log | 33,883; 9,680 with 93,225 false ends; 4; 89,531 | 5.3 to 6.1 |
| Version 0.4 | 3 | 5.2 |
| The cheaper meter, with the pause whenever another relay is starved | 0; and 0 if the relay's own late tick counts too | 4.8; 4.9 |
| The cheaper meter, with late stamps counted like a lost path | 0; 0; 0; 28 | 4.8 to 5.5 |
| That, and a pause in each tick with a starved relay | 1; 0 | 5.3; 4.7 |
| Late stamps counted, one allocation for the waits, and a lead for any origin without a stamp for 3.5 s | 0; 0; 0 | 4.6 to 5.0 |
| The same without that lead | 0; 0; 0; 0 | 4.4 to 4.5 |
| **That, with small pages** | 0; 0; 0; 0; 0 | 4.5 to 4.9 |

Late stamps count only on a saturated host. Otherwise [a starved host would delay the others](bugs/pause-for-another-host.md) again.

On 32 cores, the starts of `uneven-storm` had a p99 of 924 and 1,532 ms with these changes, against 1,028 ms without and 1,457 ms at 175739a4, with no violation.
All are far above the recorded 1.7 times the floor, on a machine with other work. The logged run had no pause during that storm. With 150 relays on 8 cores the figures were 293, 700 and 290 ms.
`peak-region-cut` (seed 6201) had 2 late starts. Seeds 82 to 211 of `severe-overload` failed only by late starts, 4 of them.

## What was not kept

- **A lead for an origin that has a path.** In an upgrade of 150 relays it ended 13,000 names of a starved origin at ages of 4.2 to 4.5 s, and long names passed without it.
- **A lead despite a late last stamp.** A cut that heals after 2 s and one that lasts give a relay the same input until the lease ends, so any lead takes its time from that recovery.
  On a saturated host the pause serves those ends instead. The expected failure that asks for it stays.
- **No early expiry for silent publishers.** With the lead of 750 ms, 5 to 130 of 23,000 such expiries per run still ran over 450 ms late, and would have been stale without it.
  Its cost shows in the soak: moves that took 2.6 to 3 s restarted their names at overloaded relays. A timely end comes first.

## The share that a relay needs

The soak has 18 relays with media on one core, each of which uses 2 to 4% of it, and bursts of busy loops. A busy loop runs for 4 ms, so N of them make a relay wait for about 4N ms. Runs have 80 s of faults.

| Busy loops | Share | Late ends at relays | False ends at relays |
| --- | --- | --- | --- |
| 12 | 3.3% | 0 | 0 |
| 30 | 2.1% | 0 | Only at two moves of almost 3 s |
| 60, with an earlier variant | 1.3% | 0 | Only at two moves |
| 100 | 0.8% | 1, after 5.12 s | Only at four moves |
| 300 | 0.3% | 48; 94; 104; 54, and 188 before [the limit on reading](bugs/starved-loop-reads-for-seconds.md) | About 1,000 |

A lease leaves 450 ms. A relay that first waits for longer than that had the same input as one that is about to get a fresh stamp, so no rule avoids both a stale name and a false end. No run had a reappearance at a relay.

## What remains

- **The busiest origin of an upgrade with 150 relays.** It got 12 ms of CPU time a second, and its storm needed 55 ms: 16 for its publisher's input, and 11 to mark that session's 4,400 names as slow.
  The session's ends and evidence waited 4.8 s behind that input. The steady load with the upgrade is 1.8 to 1.9 of the 2 cores.
  Of four runs, one passed, two had 1,705 and 2,930 stale names with 4,479 and 586,718 false ends, and an invalid one failed likewise.
  Once starved loops changed their processor, two runs had no false end, and one name that was 5 ms late. Version 0.4 passed one run, and had 13,440 false ends in another.
- **Overdue ends beside 160 busy loops.** 8,000 ends take 7 to 10 ms of CPU time with their input and packets, and the relay gets two turns of at most 4 ms in the promised second.
  Three of ten runs passed, and none of three before. Version 0.3 failed its one run. Polling instead of sleeping passed one of eight, and small pages from a peak of 40 ms two of seven.
- **20,000 ends with 1.5% of a core.** At 1 to 1.5 µs each they need 1.3 to 2 s, and a lease with its lead leaves 1.2 s. `TestStarvedRelayEndsManyNamesInTime` passed four of six runs.
