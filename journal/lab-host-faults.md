# Hosts that are lost or partitioned during a run

## The question for several machines

Do 1,000 relays with 120,000 names keep the promises when one real host disappears and another is partitioned in a storm? On 32 cores, `production-1000` saturates
the machine without any fault, and a host's loss can only be imitated there. The first run uses 16 hosts of 8 cores, on which 7e914c8 still had 11 million late starts.

## Problem

A destroyed host took its history with it, and the first host then gave no verdict. A partition of the real network was in no trace, so every end that it caused was a false end.

| Source of the fault times | Outcome |
| --- | --- |
| `kill` and `cut` events for one host's relays | Rejected: exact, but no real host fails. The `peak-` scenarios do that already. |
| The times of the commands that cause the faults | Rejected: each took 0.2 to 0.5 s, and a partition reached the hosts over up to 124 ms. |
| The relays' own link states, or a silence between hosts | Rejected: a relay would judge itself, and a host without CPU time would be excused. |
| **Numbered beacons between the labs, every 10 ms** | Chosen. Only ten missing numbers in a row are a cut, so a late beacon excuses nothing. |

The first host follows the others' histories in whole flushes. Half a flush would hold one relay's observations without another's `applied` lines, which reads as false ends.
A lost host's last 0.1 to 0.4 s are unknown, and its relays may have failed at any time in them. Its measured cut replaces the second that the checker used to assume, so no limit grew.
Both need `--host-faults`, so that a crashed lab or a network fault cannot make an ordinary run pass.

A rehearsal with four labs as local processes, `kill -9` and a packet filter passed with 24 relays. It is not in CI, where a stall could move the fault beyond the run's end.
Unit tests cover the beacons, the copy and the checker.

## Runs

`production-1000 --set duration_ms=40000`, on `regional` with half v1. Both faults came within 0.7 s of the storm of 15,000 ends and 15,000 starts, and the partition lasted 8 to 8.5 s.
The hosts are virtual machines of 8 cores, whose processors differ by up to a factor of two. *Steal* is the time that they lost to other tenants. Each row is one run.

| Hosts | Build, seed | Steal | Late starts | Stale | False ends |
| --- | --- | --- | --- | --- | --- |
| 16, without faults | `ff27bcb3`, 3602 | 1% | 0 | 0 | 0 |
| 16 | `c8f44544` with a higher limit of publishers, 3602 | Up to 46% | 4,698,619 | 51,636 at 6 relays of the one saturated host | 0 |
| 28 | `4eb913bd`, 3602 | Up to 60% on average | 1,752,993 | 2,634 at 2 relays; the listed ones by 3 ms | 0 |
| 32 | `8ff1cb0e`, 3612 | 1% | 283 | 0 | 0 |

**The target is missed**, on quiet hosts by 283 of 14 million starts, of which the slowest took 4.3 s. All were of names that began 2 to 4 s after the faults, while the lost origins' leases ran out.
By reading, that is the pause of bulk work near a lease's deadline; it was not traced. The storm's own starts had a p99 of 1.6 s, and its ends of 452 ms.

In the two runs with steal, a half and three quarters of the late starts followed the heal, when all relays of one host load 112,000 names at once. In the first, the partition began 0.1 s before the storm.
In the second, the beacons also found a cut of 0.2 s that nobody had ordered, at the moment of the other host's destruction.
A further run, with the faults in the storm of ends, never started: the provider had taken one of its hosts.
