# Leases under overload

The workloads are `reroute`, `drain-gateways`, `region-cut` and `cold`: 250 to 300 relays with 40,000 names on 8 cores. The steady state
alone takes about 5 of the 8 cores, so a storm with a fault saturates the machine for seconds.

## First steps

| Core | False ends in one run each |
| --- | --- |
| Leases and routes per origin, with Go maps | 4,265 (reroute), 7.3 million (drain), 618,000 (region cut) |
| With the [new memory layout](memory-layout.md), and no probe for a late stamp | 2 of 12 runs passed |
| With the pacer | Reroute and drain passed, and `cold` in 7 of 8 runs. The region cut had 600 to 18,000. |

The pacer exists because the operating system does not know which of a relay's work is urgent. A relay that always has bulk work is always runnable, and
each hop of a stamp then waits for the whole run queue. Targets of 3, 10 and 25 ms of lateness were tried, and 10 ms was kept.

## The region cut

Six remedies were tried before the cause was traced, and none helped: keeping lost claims, a heartbeat at the heal, urgent stamps from ages of 400 to 1,500 ms,
heartbeats after ping answers, a probe backoff of 200 ms, and ignoring outages in congestion control. All of them assumed that the time was lost on the wire.

A log line per tick and relay, with the lateness, the CPU time, the ages of all leases and the stamps that waited for a version, showed otherwise:

- In the steady state the oldest lease of a relay is 1.4 to 1.9 s old. After a cut of 2 s that leaves 0.7 to 1.1 s for the recovery.
- The first stamps crossed the healed links within 130 ms, and their versions within about 500 ms.
- The gateway then did 37 ms of work in one round, to apply 10,000 changes and the distances of 250 origins. It had 4% of a core, so the round took
  840 ms, and it forwarded nothing before its end. Each further relay of the region added as much. The last one had its stamps 2.7 s after the heal.
- The other regions were only 10 to 25 ms late, because a fair scheduler serves light processes first. Their pacers had no reason to yield.
- During the cut, 44% of the region's CPU time went to distances and the reviews that they caused: a count to infinity for 230 origins, which ran as urgent work.

| Change, added in this order | False ends, one run per figure | Oldest lease at a tick |
| --- | --- | --- |
| None | 27,850; 10,692; 120,901 | Above 4.55 s |
| Versions and stamps are forwarded before they are applied, a stamp takes its version along, and a stalled relay reads its socket before it ticks | 6,423; 0; 12,851 | 3.8 to 4.3 s |
| New distances are bulk work | 138; 0; 0; 0; 0 | 3.7 to 4.1 s |
| No publisher is demoted while all answers are late, and the emulator has a higher priority | 0; 0; 0; 0 | 3.4 to 3.6 s |

The last row has two causes that the log showed only once the first was gone.

- A starved origin read its publishers' answers late, and marked them as slow or silent. Each such mark is flooded for all names of the publisher and costs its lease 1 s or
  more, so lateness caused both work and false ends. The marks exist to protect the origin's other publishers. They now apply under overload only if another one is being heard.
- The emulator competed with the relays, and ran 330 to 460 ms late with 4,000 dropped packets. That is a queue which no relay can see. `--relay-nice 19` removed it, but a relay that
  shared a core with a thread of the lab then got 1.2% of that core, and two runs had 106 and 55 false ends. Raising only the emulator keeps it within 50 ms.

The kernel's pressure figures would let light relays yield to starved ones. That was not built: they describe the machine and not the relay, and mean nothing where a relay has its own host.

## Gateways that are starved

A gateway with 74 links needs 7 to 10% of a core without any fault. On a saturated machine it gets 3 to 6%, because the scheduler first serves the relays that ask for less.
These changes came from `region-cut` on the scale-free family, `upgrade` on two tiers, and a restarted gateway among 98 relays of the release. Figures are single runs.

| Cause | Change | Effect |
| --- | --- | --- |
| An iteration read the socket for 1 ms of wall time, which was a few datagrams. Stamps and acknowledgements waited there, and the dating counted that wait twice. | An iteration drains the socket. | The gateway's median lease age fell from 2.2 to 0.9 s, and 490 false ends to none. |
| Origins that waited for a claim, a move or newer evidence were reviewed at each tick as urgent work: 12% of all CPU time. | Only a lease makes a timed review urgent. The same commit extends a link's timeouts after a stall of the peer. | The run passed twice, with recoveries of 9.9 and 9.3 s against 10.5 to 11.7. The extension's own gain was not measured: the 480 suspensions of that run were the cut links. |
| A gateway paused after the same 32 KiB as an edge. | One more round between pauses for every 8 links | Starts in an upgrade batch: p99 from 3.07 to 2.65 s. The scale-free recovery was 11.0 s in the next run. |
| The release sends backups unasked, and each claim or proof of one caused a review of all 98 routes of its origin. | A redundant route causes no review, and at most 8 candidates are probed. | A full core for 1.5 s instead of 7 s; the table after 1.4 s instead of 1.7 |
| A partition counted to infinity for seconds, and each lease that was about to expire was visited ten times. The lab's clients had also shrunk to two threads, because a starved process uses little CPU time, and answered pings 5 s late. | No new parent while stamps have stopped; one review at the expiry; the lab watches its own lateness. | `peak-region-cut` at 600 relays: from 4.6 million stale names and 2.7 million false ends to 8 and none, on a shared machine. In the simulation the first change cuts the distances after a partition from 5,025 to 644. |
| With the release as half of the mesh, leases are proofs, which wait for the announce stream. The pacer paused that stream. | No pause while a proof waits | 300 relays on 12 cores: 114, 139 and 0 false ends against 5,120 and 31,155. The release alone had 14,429. |
| A starved origin never completed a ping, because it waited for a round trip that had begun during the call. | It takes an earlier round trip, dated at its start. | Not measured alone |

As first written, the rule for stopped stamps waited for a stamp to be applied. That needs a snapshot, which only a parent sends at once, so after an outage a name advanced one hop per second.
The simulation found that, and the arrival of a stamp now suffices. The rule makes a small mesh with fast links slightly worse (625 distances against 544), where the hold already suffices. The
mutation test of `hold` therefore now measures a drain.

## What did not work

- **A stricter pacer** (a target of 0.5 to 2 ms, factors of 24 to 48) shortened a gateway's starvation from 5 to 2 s. The recovery took 14 s instead of 11, and the cold table up to 10.6 s instead of 6.4.
- **Relays at nice 15 or 16.** 520 relays on 8 cores then passed, where the lab's clients starve at nice 10. On 32 cores, `peak-relays-paused` had 42,000 false ends at nice 15 and none at 10. Nice 5 to 7 gave fewer late starts there. The default stays 10.
- **Waiting 400 ms for stamps after any long pause.** The simulation requires overdue ends at once, and promise 1 wins. It is kept only for large tables, where it spares a million restarts in `peak-relays-paused`.
  It did not bring the last ends of a resumed relay within the checker's 1 s: they took 1.05 to 1.45 s. The first round after the pause costs 50 ms of CPU time, which is a second at that relay's share.
- **Pausing bulk work for 650 ms after such a pause:** 2,287, 17 and 21,342 stale names, against 26,190, 20,582 and 5,091. Not kept.

## What remained with proofs

Fair scheduling gives a relay that needs several times the average no way to get it while the machine is saturated. Each remaining failure under overload is of that kind: a resumed relay,
a gateway among 1,000 relays, and the dense family. The last needs links that idle more cheaply, since 19,800 links take about 26 of the 32 cores for heartbeats and stamps alone (scaled from 60 relays).

With the release as half of 600 relays on `regional`, the storm of starts still causes 6 to 9 million false ends, where the release alone had 1,962. In one profile of that phase the current relays used as much CPU time as the
release's, and 36% of it went to reviews: 25% from timeouts, which are urgent for every origin whose path lacks leases. That is the first thing to cut. It is not traced further.

## Overload with live sets alone

`7e914c8` had false ends and stale names without any older relay. A line per tick and relay recorded the CPU time, the wait in the kernel's run queue, the longest write
to a subscriber, and the ages of the stamps. Profiles covered the periods that those lines singled out. The 32-core machine had other work throughout, so only large differences count.

### A table with standbys never loaded

In `production --family deep` with a standby for a quarter of the names, starts fell from 2.6 to 0.2 million a second within 25 s, while the relays' CPU time rose.
A takeover waits for the rest of the table, and each stamp and tick visited every waiting publication as urgent work: 57% of all CPU time at 150 relays.

| Change, at 150 relays on 8 cores | Preload |
| --- | --- |
| None | About 19 s |
| A wait states its condition, and its visit is bulk work | 10.3 s |
| With the later changes below, and no review of an origin that only waits | 9.2 s, with the trace lines. These were not measured alone. |
| No pauses below a lateness of 100 ms | 10.0 s against 9.7, and the ends of a storm took twice as long. Not kept. |
| A late relay ignores its socket for 30 ms between rounds; for 60 ms, without pauses | 10.9 s; 11.6 s. Not kept: the run queue already batches. |

The check of readiness had the same fault, and took 23% of the relays' CPU time at 600 relays, whose preload then took 31 s. It now stops at a set's first missing name.
The rest of the profile is flat. The checker calls a takeover false if it comes over 8 s after both starts, so that count remains until a name costs less.
Holding first starts until the table is complete was rejected by reasoning: each origin announces its own publication before it can know of the other.

### Ends waited for the run queue

These runs have 120 relays on 2 cores, of which the steady load takes 55 to 90%. About 100 threads were runnable while only a quarter of the relays paused.
Each figure is the stale names of one run. The first six rows had more disturbance from other work than the last.

| Build | Long names and a partition | Silent departures in a storm | An upgrade |
| --- | --- | --- | --- |
| The earlier rules | 38,697 | 0 | 3,607 |
| Without the shortage flag | 97,240 | 0 | 9,233, and 471,368 false ends |
| Without early expiry; without the yield to ends | 90,042; 86,631 | 4; 1,202 | 0; 838 |
| Always the strict pause (5 ms, factor 32, 1 s) | 2 | 0 | 0 |
| That without the flag and the yield | 1 | 0 | 0 |
| That without early expiry too | 1,886 | | |
| The strict pause only near a deadline | 16,919 | 0 | 0 |
| That, held for 1.5 s together with the lead | 4, 4 | | |
| That, with the longest pause before a partition expires (kept) | 0, 0, 2 | 0, 0, 0 | 0, 0, 0 |

- The strict pause alone delivered a third fewer starts in the storm with silent departures, and its preloads took a quarter longer. Hence the two rules.
- The yield to ends, the deferral of sweeps and the exemption of late routes are deleted. Early expiry stays: 400,000 ends need about a core-second, and a lease leaves 450 ms.
- The shortage flag stays as the state *late*, from the same measurement. Without it relays asked further peers, and a preload had 15,213 messages per link instead of 10,310.
- A wrong guess: the deadline rule does not replace the deferral for a publisher's backlog. An origin with 1.5% of a core needed 3.5 s for 5,000 starts, during which their leases had no
  evidence. Three of four preloads then had false ends, so the deferral is back. A scan of that backlog for ends would remove the dependence, and was not built.

### Admitted publishers ended

One core admitted 4,443 publishers, whose pings took 85% of it. A garbage collection of about 0.5 s delayed the answers, both sides retransmitted, and the core stayed full for 6 s.

| Admission, with 5,000 dials | Ends of live names on one core | On half a core |
| --- | --- | --- |
| By CPU use alone | 1,236 | |
| 3,800 per core, pinged every second tick | 741; 1,566 | |
| That, and no ping while the socket has a backlog | 1,052; 0 | |
| 2,048 per core | 0 | 347; 534 |
| By the time that the pings take (kept, then lowered from 40% to a third of a tick) | 0; 0 | 0; 0 |

The same measurement replaced the history of late ticks that had set the period of pings.

### Lease reports

20,000 `Watch` calls in 2,000 sessions took 2.17 cores when idle, since each report had its own goroutine and packet. Reporting per session takes 0.62, and the slowest start
under churn fell from 7.5 s to 29 ms. With the load generator on cores of its own, a drain of 2,000 watchers restarted no name, one of 20,000 restarted 782, and a million ends took 2.1 s.

### Reroutes that sustained the overload

In `severe-overload`, a gateway's ticks were about a second apart, and its routes still moved a minute after the last fault. Rounds of a quarter of the size let 48 of 48 schedules recover without a wrong answer.
A slow start of the budget for moves left two failures and broke `overload` 3. Skipping bulk work just before an expiry cured one stale name, and became unnecessary with the shorter rounds.

### Result

The final build passed two of three runs each of long names and of silent departures, and all three of the upgrade. The two failures ran at the same time: long names had 44,387 stale names and
5,140 false ends, and silent departures 1,723 stale names. Their steady load was the highest of the series, and they were not traced. One core admitted 2,198 and 2,260 publishers, and ended none.
In three alternating pairs of `production` with 150 relays on 8 cores, the starts of the storm took 6.1, 5.4 and 5.1 times the floor, against 6.5, 5.4 and 4.9 for `7e914c8`.
[Performance](earlier-figures.md#overload-at-600-relays) has the runs with 600 relays.
