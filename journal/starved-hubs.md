# Starved hubs

## Problem

`production-1000` on `tiered` did not load its table in 60 s. On a saturated host each process gets the same share, and a gateway with 100 links needs ten times that of an edge.
A profile of the 30 busiest processes showed ticks of 3 to 4.6 s, and 37% of their CPU time in expedite requests.

The edges were not late, so they took their gateway's old stamps for a fault. Each sent 450 to 870 requests a second, and each request visited all 100 links three times.
A gateway whose last heartbeat was over 1 s old also ceased to count as busy, so its edges asked their other gateway for the same claims.

## Changes

These were measured together, in one run each on a shared host.

- A request visits the other links at most once per set and tick.
- A relay sends no request for old or stalled stamps to a peer that has reported overload within a lease. A gate still causes one.
- A peer counts as busy for as long as its extended timeouts allow.
- An origin whose claims are overdue at a busy supplier is reviewed twice a second, not at every timeout. A rule for origins without a backup peer has since replaced that.

| | Before | After |
| --- | --- | --- |
| Cold table | Not within 40 or 60 s | 30 s |
| Expedite requests per relay and second | 450 to 870 | 0.2 to 8 |
| The gateways' cores in live sets | 1.9 | 0.35 |
| Logged suspensions | 5,349 | 2,434 |

## Still open

The run fails: 288,050 false ends early in the preload, and then 16,490 stale names and 6.6 million late starts. Its storms followed each other within 4.5 s, not 9 s.
A gateway takes about 35 µs per name and gets 0.14 cores, so 15,000 starts need 3.8 s there. A higher priority for them would only hide what a shared host does, and was not tried.

`dense` now has its links after 47 s, and is then saturated with an empty table. A relay exchanges 250 heartbeats a second each way, at about 120 µs per pair,
of which the scans of all sets are 7 µs. Its table did not load in 45 s. It needs fewer heartbeats on redundant links, and so another rule for their liveness.

`deep` with a quarter of standbys loads in 10.6 s on an idle host, and has 731,059 false ends. In an earlier run they began exactly 8 s after the preload, and many had no gap.
They are therefore most likely late takeovers, not expired leases. No single name was traced.

120 relays on two cores of a busy host had 10,937 stale names with long names, and none in a rolling upgrade, in one run each. A storm with silent departures had 550 stale names and 55,387 false ends
in one run, and none in two later ones. The build before this work passed both of its runs beside those two.
