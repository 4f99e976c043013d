# A starved relay changes its processor

## Problem

One run in three of `production-1000` on `tiered` had false ends in its cold table. A scratch build logged a line per tick and relay, with the CPU time and the ages of the stamps, and one per expired lease.
With the seed 7103 it had 67,381 false ends, all of them expired leases.

| Question | Finding |
| --- | --- |
| Where did the stamps wait? | In the socket of a gateway. One iteration of its loop took 70 to 140 ms of CPU time, and 2 to 4 s at 3% of a core. The leases of its own names expired, and those of edges whose two gateways starved together. |
| What used the cores? | In the first 2.5 s the edges took 52 core-seconds, of which 17 were page faults and 12 the other work on live sets. That is urgent work, which no pause delays. |
| Did the others pause? | They had seen a near deadline, but most were under 10 ms late, so their pause was about 0. |
| Was every core busy? | No. One gateway stayed on one core for 2.5 s, with 91 other relays, while 2.4 cores idled. Cores on which the link emulator ran were up to 44% idle. |

The kernel balances weights, and the emulator's threads weigh 87 relays each. That this hides their idle time from the balancer is inferred from those samples. Any busy service with a higher priority would be like them.

## Options

The 32-core runs are the cold table alone, one run each with the seed 7103. The first lost 56 core-seconds to its hypervisor, and the second 6. The others were stopped 6 and 14 s into the table.

| Option | False ends | Longest time between two ticks of a gateway |
| --- | --- | --- |
| None | 67,381 | Over 3.7 s |
| A pause of 1 s per quantum while another relay is starved, whatever the own lateness, and for any peer that misses a heartbeat | 2,967; 89 | 2.9 s; 3.4 s |
| That, and a round that begins 100 ms late moves its thread | 0 | 2.2 s |

| 480 relays on 12 cores, in the table's third second | Stamps over 3 s old, per edge | p99 of the edges' lateness a second earlier | Names after 10 s |
| --- | --- | --- | --- |
| None | 16.6 | 459 ms | 18.4 million |
| The pause alone | 14.7 | 690 ms | 16.6 million |
| The pause and the move | 0 | 103 ms | 22.9 million |

**Only the move was kept,** since the pause gained nothing by itself there. The loop excludes its processor from its affinity, and restores that at once. It does so at most every 100 ms, while a round is that overdue and the process gets under a quarter of a core.
It checks between the messages of its peers too, because a gateway's iteration lasts seconds. The processor is the kernel's choice, so a move can be to a worse one, and is then repeated.

| Not built | Reason |
| --- | --- |
| Applying the joins of live sets as bulk work | It would halve the edges' urgent work in the first seconds, but every reader of a set's members assumes that they are current. |
| Limiting each origin's rate of starts | The median origin has under 100 names, fewer than one needs in an ordinary storm. |
| Choosing the idlest processor | A reading of `/proc/stat` at every relay already took 1.4 core-seconds in those 2.5 s. |

## Results

These builds also have the other changes of their time, among them the pause for late stamps and small pages at a starved relay. No run had a false end, a stale name or a reappearance.

| `production-1000`, 32 cores | Seed | Cold table, s | Late starts | Starts, p99 in s |
| --- | --- | --- | --- | --- |
| On `tiered` | 9101; 9103 | 24.6; 21.6 | 3.4; 5.5 million | 4.4; 5.3 |
| On `regional` | 9102; 9104 | 15.8; 20.5 | 9.7; 10.1 million | 6.2; 6.5 |

The first two seeds had 20,000 subscribers in the trace, of which the lab applies as many as of 2 million, and the logging. That machine was slower than in earlier entries: 175739a4 needed 25 s for the table on `tiered`.

The question for a second machine, whose 32 cores were idle: what do the move and [held starts](held-starts.md) cost in `uneven-storm`, and do that scenario beside busy processes and `deep` have wrong answers with new seeds?

| `uneven-storm`, builds alternating | Seeds | 175739a4 | With both |
| --- | --- | --- | --- |
| Starts, p99 over the floor | 9201 to 9203 | 3.15; 1.39; 1.92 | 2.07; 2.21; 1.67 |
| Cold table, s | The same | 4.1; 3.9; 3.9 | 5.0; 4.7; 3.9 |
| With `--cpu-load 64`: starts, p99 in s | 9404; 9405 | 5.7; 6.7 | 2.2; 2.6 |
| Their late starts | The same | 469,135; 671,203 | 0; 3,699 |

None of those had a false end or a stale name, also with 175739a4, so they do not reproduce the false ends that were once seen on a host with other tenants. With `--cpu-load 64`, the seeds 9401 and 9402 passed too. **The seed 9403 failed:**

- 75 names were stale, by under 0.1 s in the ten that the report lists. Over 300 observers in all regions read nothing for about 0.5 s and resumed within 50 ms of each other, while the emulator was on time. That points to a stall of the lab's client process, which was not measured.
- One name whose two publishers began in the same millisecond restarted twice at 56 relays. That fits equal IDs, but the history has no IDs, and it was not traced.

**Cost.** A thread that has moved keeps its affinity if its cpuset grows later. Hosts with one processor per relay, and other systems than Linux, get nothing from this.
The simulation shares its cores equally, so it has neither the cause nor the fix.
