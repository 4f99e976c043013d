# Silent failures on saturated hosts

A rule that moved routes off a silent link before its suspension was built, measured and removed. It is in 05c7ba5.

## Problem

The [third audit's](audit.md) trace in which three gateways pause 49 ms after a storm begins failed in every run, at 296 relays on 4
hosts of 8 cores. A debug build logged counters at each tick. The storm makes relays short of CPU time, which doubles their link timeout
to 2.5 s and holds back the backups of the new publications. Nothing moved until then, and the withdrawal and reroute of 25,000 routes
took another 1.5 s or more.

## Options

Late starts in each run of that trace. Variants rotated over six groups of hosts, which differ in speed.

| Variant | Late starts | Longest start, s |
| --- | --- | --- |
| None | 64,845; 22,209; 76,689; 85,090; 8,774; 65,417; 76,430; 40,502; 19,844 | 4.0 to 4.8 |
| No doubled timeout | 0; 22,800; 508; 25,455 | 4.0 to 4.4 |
| No doubled timeout while another link is acknowledged | 13,369; 27,749; 26,503 | 3.1 to 4.7 |
| A link leaves the trees after 750 ms; after 1.25 s | 37,079; 32,485 | |
| It leaves the trees, and its chains are stale, after 750 ms | 0; 146; 0; 152; 169; 0; 3,239; 0; 0; 0 | 2.5 to 3.7 |
| The same after 500 ms | 9,490; 0; 172 | 2.2 to 3.9 |
| The same after 1,125 ms plus 4 times the relay's peak tick lateness | 61,792; 1; 0 | 2.6 to 5.5 |
| After 625 ms plus 10 times that | 13,600; 11,279; 1,966; 0; 0 | 2.3 to 4.1 |
| After 625 ms plus 4 times that (05c7ba5) | 12,895; 0; 0; 0 | 2.5 to 3.9 |

The longest start was not kept for the first runs of a variant. Leaving the trees alone does little, because a start that already has a route
over the silent link waits for that route's proof. The silence is measured against the relay's other links, so its own backlog removes no link.

A new test found that the answer to a probe could be dated 61 µs before the time that it was asked for, by the allowance for clock drift. It then
did not displace a stale route, and the next probe came 500 ms later. That comparison now has the same tolerance as the others. In 8 simulated
cuts the time without a route went from 2,027 ms to 255 ms with the rule, and to 0 with the tolerance.

## Cost elsewhere

A starved peer looks like a silent one. Both workloads below ran on 12 hosts.

`peak-region-restarted`, the longest resynchronization in ms, where 3,000 is the limit:

| Hosts | Without the rule | 625 ms | 625 ms plus 4 times the lateness |
| --- | --- | --- | --- |
| Two slower groups, alternating | 2,939; 2,431; 2,982; 2,560 | 3,261; 2,503; 3,070; 3,033 | |
| Two faster groups | 2,041; 1,568; 1,518 | | 2,423; 1,583; 1,608 |

The fixed timeout failed three runs of four, so the lateness was added. It was not compared on the slower groups.

`production --cpu-load 50` is beyond these hosts' capacity, and its results vary by orders of magnitude. 0aa721c first passed 4 runs of 4 that alternated
with 4 failures of the fixed timeout, which looked like a regression. A bisection then found no commit that caused it:

| Build | Runs that passed | Most restarts in a run |
| --- | --- | --- |
| 0aa721c, in those first runs | 4 of 4 | 0 |
| 0aa721c, 15 minutes later | 1 of 4 | 1.9 million |
| 0aa721c without cgo | 0 of 4 | 2.7 million |
| Four later commits without the rule, without cgo | 2 of 16 | 1.6 million |
| The current code with the rule switched off | 0 of 6 | 919,471 |
| The current code with any variant of the rule | 0 of 18 | 1.7 million |

So a regression at this load is neither shown nor excluded.

## Decision

The fault scenarios then ran on 05c7ba5, and afterwards on the same hosts without the rule and on 0aa721c.

| Scenario | 05c7ba5 | Without the rule | 0aa721c |
| --- | --- | --- | --- |
| `upgrade`, 24 hosts: restarts | 13; 1,377 | 0; afterwards 69 and 1,736 | 0; afterwards 0 and 27,013 |
| `peak-region-cut`, a slower group of 12: late starts | 27,588; 14,273; 245,161; 284,927; 0 | 0; 9,521; 0 | 71; 0; 0 |
| The same, a faster group | None in 4 runs | None in 3 | None in 3 |
| `peak-relays-paused`, 12 hosts: runs that passed | 3 of 3 | Afterwards 2 of 3 | 1 of 3 |

The rule was removed because of the first two rows, before the runs marked "afterwards". Those show that `upgrade` is marginal with every build, so only the region's
heal speaks against it. The audit's paused gateways fail again without it. Presumably a relay that
loads a table acknowledges late, and the reroute around it adds load; that was not traced. Exempting links that are new or have just resumed is the next thing to try.
The tolerance for drift stays, as do the two changes below.

## Leases between ticks

With 16 busy processes per host, 4 runs of 12 showed a silently departed name for 5.001 to 5.087 s. An origin that is short of CPU time doubles its publisher timeout, so the lease
ends such a name. It was applied at the next tick, up to 250 ms later, which left 200 ms for a late relay. A timer now applies it within 50 ms. The next six runs had no such case.

Rejected: a shorter lease for publications without a route, which would restart the slowest reroutes, and an end from the origin, which a returning publisher could not undo.

## Takeovers during reroutes

Each loss of a newer publication's route began its takeover delay again. On a link that fell silent every 2.6 s, beside a working path, the older
publication stayed shown for as long as that went on: up to 17.6 s in the simulation. The wait now survives a loss that is shorter than the grace period, and the longest took 3.7 s.

## Not improved

- The audit's drains in a storm with 16 busy processes per host still have late starts in nearly every run, with or without the rule. The relays then get about 3.5 cores
  for 74 processes, and starts took over 3 s on trees that had not changed for 23 s.
- In a failed run of `peak-relays-paused` on 12 hosts, the resumed relay got 132 ms of CPU time in its 1 s. Ending 40,000 names took 49 ms of it, and each
  congestion window of 38 KB then waited about 100 ms for a turn on the CPU.
- Twice a start that a relay had written before a pause of 8 s reached its subscriber after it, just before the end. No check can be atomic with the send.
