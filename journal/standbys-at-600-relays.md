# Standbys at 600 relays, against 0.4

The question: do the takeover's gap and the move marks hold at full size, and what do they cost?

Each row is one run of `lab run production-uneven --family tiered` on 32 cores, under the lab of this version. The relays of 0.4 came from `--binary`.
The runs of seed 41001 were not in alternating order, and other work used up to a quarter of the cores. The others alternated on an idle machine, at 0b34b589.

| Standbys | Seed | Build | Cold table, s | Its CPU time, s | Steady cores | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 2% | 41001 | 0.4 | 3.6 | 109 | 5.3 | 2,410 missing |
| | | 0ace4cbd | 5.6 | 149 | 6.3 | 1 missing |
| | 41002 | 0.4 | 4.1 | 125 | 5.0 | None |
| | | This | 6.5 | 192 | 6.0 | 80 excess restarts in the last storm |
| | 41003 | 0.4 | 3.9 | 118 | 6.5 | None |
| | | This | 5.5 | 171 | 8.9 | None |
| 25% | 41001 | 0.4 | 9.9 | 232 | 10.1 | 610,678 false ends, 657,736 missing |
| | | 0ace4cbd | 11.3 | 321 | 12.1 | 589,257 false ends, 409,379 missing |
| | 41002 | 0.4 | 7.1 | 205 | 8.4 | 368,798 missing |
| | | This | 13.2 | 371 | 10.3 | 1,342,919 false ends, 652,132 missing |
| | 41003 | This | 9.3 | 282 | 11.9 | 231,855 false ends, 229,013 missing |

- No run had a reappearance or a stale name, but neither had those of 0.4, so they do not show that the gap removes them.
- **The cold table costs about half as much again as in 0.4, and steady operation a fifth to a third more.** [A later profile](cold-table-cost.md) has the cause of the first.
- With a quarter of standbys, that takes the table beyond 8 s. In seed 41002 all false ends were in the cold table, where a takeover that late counts as one. On that seed this version is worse than 0.4.
- The 80 excess restarts are not traced.

## A regression that only this size showed

At 8dfa0894, seed 41001 had 54 false ends and 50 stale names with 2% of standbys, and 2.35 million false ends with 25%. The cold table took 201 and 505 s of CPU time.
Nine builds at 60 relays found the commit by the bytes of a steady link, which rose from 9 to 212 kB: every start at a relay without its table got [a move mark](move-marks.md).
Only a move with a known predecessor has one now. CI's meshes are too small to show such a cost.
