# Standbys, drains and healed links

The [fourth audit](audit.md) and the million schedules left three wrong answers at 22dd802, and the fifth audit found a fourth.
For each, a generator first made the coincidence frequent. That showed more causes than the single failures had.

## A standby behind a draining relay

A draining relay proves no publisher, so a start that waits at its gate must leave that route. Two workloads were used:

- *Mixed*: 24 real relays, about half of them the build `baseline`. Two others drain every 9 s, and the newer publishers of 40 names leave within 0.6 s of that.
- `-family standby-drain` in the simulation, which has the current build only.

| Change, in order | Mixed: runs that passed | Simulation: late starts |
| --- | --- | --- |
| None | 0 of 8, with 52 to 231 late starts each. With the current build as v1, 8 of 8. | 4 in 30,000 |
| A peer that ignores drains gets withdrawals from the draining relay, and from a relay that has made it its parent | 18 of 20 | The same |
| A hidden route leaves a draining chain for a claim that has not passed the gate yet | 1 of those 2 failures passed | 3 in 60,000 |
| Together: such a peer gets withdrawals from every relay, and a waiting start takes any claim, not only its parent's | 11 of 12 | |
| A tree in use is kept while no peer reports a path | | 3 in 60,000: one fewer, one new |
| A waiting start requests backups | 26 of 26 | 1 in 100,000 |

- `baseline` has two relevant properties. It stays on a draining route, and it offers no claim to a new child until that child withdraws its own.
  The first explains the audit's 3.58 s. The second blocks relays of the current build too.
- Withdrawing only from the parent waits for the trees, which `baseline` passes on at one hop per heartbeat.
- The rule that keeps a selected route until another claim has passed the gate made each hop of a detour wait for a proof of its own.
- **A subtree deleted its tree during a drain**, since all its relays report no path for a moment. The new tree had never been used, so its
  changes waited for heartbeats. It had also lost the record of which peers were children, so a withheld claim was never sent (seed 23196).
  This is the likely reason why `upgrade` was marginal: its failing batch drains all gateways of a region. That link was not traced.
- The remaining seed, 40493, needs a request for shortest routes on a detour of 16 hops. It starts 3.36 s after the end, and 2.69 s after the drain.

A peer is known to ignore drains by the missing item of distance details. A timeout on the echo of the flag was rejected, because
under overload it would start the floods that the handover exists to prevent. Letting the draining relay prove publishers was rejected, because
its failure during the drain would then prolong a lease beyond 5 s.

## The second of three publishers

In seed 321502 the second publisher's proof came 2.86 s after the newest one's end, on a path of 750 ms with loss. The standby timeout showed the oldest
first. A longer timeout would break promise 2, and never taking over would leave relays on different publications.

The gate serves two purposes. The name needs *any* publisher that was heard after its end, and the oldest one's proof shows that. The publication
only needs a proof from after its *own* end, which is usually long past. At the timeout the second is now shown if it has that proof and a lease.
The record stores the distance between the two gates in a spare byte.

`-family slow-standby` went from 109 excess restarts in 30,000 schedules to 1. In that one, seed 16837, the second publication had been displaced 36 ms before the
end, and had no later proof at the timeout. Promise 1 forbids it, and promise 2 forbids waiting.

## Proofs that waited in a one-way cut

The sender still heard its peer, so it wrote fresh proofs that arrived at the heal. If the path had failed elsewhere by then, the name ended up to
5.19 s after the cut. The earlier judgement, that no relay can tell this from a slow link, was wrong: the sender gets no acknowledgements.
The heard time is now capped at one tick after the last one. Without that tick of slack the cap would delay the answers to probes; that variant was not built.

The cap has a cost. On a 920 ms path with 10% loss per link, [the audit](audit.md#earlier-audits) counted 27 restarts in 40 runs, against 7 before; in 32 of those runs, 20 with the cap and 11 without.
A build that logged each proof showed what precedes such a restart, in the seven that were read. Proofs arrive 2.1 s old. In five, none then arrived for 1.8 to 2.5 s.
That fits two or three successive retransmissions on a control stream, although duplication covers them; packets were not captured. Two were in a link's first seconds, and duplication begins only at its first loss.

| Option | Result |
| --- | --- |
| A tick of slack on the other cap, the peer's last sent-at time | 6% fewer restarts on that path in the simulation, and less margin for promise 1. Not kept. |
| No such cap for the heard time, only the acknowledgement's | 8% fewer. Not kept. |
| Proofs outside the ordered stream, so that a later one overtakes a lost one | Not built. It changes both wire formats, and old relays would need the stream too. |

The simulation has no duplication, and about ten restarts per run there, so it is a weak guide for this case. No lease below 5 s can exclude these restarts under random loss.

## `Watch` after a change of relay

A relay's gate knows its own ends only. A client that saw a lost route's end, and then moved to a relay whose lease still ran, started a departed publisher again.
Such a start is now held. A first version released it 5 s after the end, and the audit showed the next relay pausing just before its own end. It now waits
for the 3 s in which the client notices that.

The client's own ends, after 2 s without a relay, are not held. That would delay every live broadcast after a short outage, on no evidence against any publisher.
A proof on request would cost one round trip instead of 8 s, but moq-lite-04 has no field in which to ask for it.

## At 600 relays

| Workload | b53d473 | bc5500f |
| --- | --- | --- |
| `upgrade` on 24 hosts: runs that passed | 0 of 1, with 16,910 restarts, directly after two of those runs on the same hosts | 3 of 3, and 2 of 2 before the request for backups |
| `production --cpu-load 16` on four groups of 12 hosts, alternating | 8 of 8 | 8 of 8 |
| `peak-region-cut` on those groups, alternating | 0 of 2; 2 of 2; 1 of 3; 1 of 3 | 0 of 2; 2 of 2; 0 of 3; 1 of 3 |
| `bench restart` on one machine, alternating: gateways at 50% v1, in ms | 1,842; 1,409; 1,886 | 1,532; 1,132; 1,443 |

The region's heal was suspected of suffering from the kept trees. A build that keeps them only during drains passed 4 of 10, as b53d473 did. The group of hosts decides more than the
build: 50 relays on one host adopt the whole table at once. On 24 hosts all three runs passed.
