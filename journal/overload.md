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

## Considered and not built

- Freezing an origin's tree while its stamps stand still would remove the count to infinity altogether. It would also delay a reroute to a much slower path by up to 2 s.
- The kernel's pressure figures would let light relays yield to starved ones. They describe the machine and not the relay, and mean nothing where a relay has its own host.
