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

## What remains

Fair scheduling gives a relay that needs several times the average no way to get it while the machine is saturated. Each remaining failure under overload is of that kind: a resumed relay,
a gateway among 1,000 relays, and the dense family. The last needs links that idle more cheaply, since 19,800 links take about 26 of the 32 cores for heartbeats and stamps alone (scaled from 60 relays).

With the release as half of 600 relays on `regional`, the storm of starts still causes 6 to 9 million false ends, where the release alone had 1,962. In one profile of that phase the current relays used as much CPU time as the
release's, and 36% of it went to reviews: 25% from timeouts, which are urgent for every origin whose path lacks leases. That is the first thing to cut. It is not traced further.
