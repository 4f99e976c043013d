# Leases and routes per origin

## The problem

The release selected a route for each name and leased it by proofs that followed the chain. Both depended on the table's work. A proof waited behind the corrections of
each relay of its chain, a late proof caused probes and moves, and a gateway kept backup claims for names times links. On 250 relays and 8 cores, killing six gateways in a storm caused
0.8 to 1.6 million restarts. With gateways of 50 to 80 links, 600 relays did not recover on 96 cores. These figures are from the review of the release.

## The two designs

| | Routes per name (0556bc2) | Routes per origin |
| --- | --- | --- |
| State | A cell per name and link | A record per name, a record per origin and link, and a bit per name and chain |
| Names received in a cold start | One from each neighbor that offers it | One, from the parent |
| Loss of a link | A pass over all names | A review of each origin; on v2 one message per origin and child |
| An end | A message with the name, per link, behind earlier corrections | 1 to 4 bytes in a live set, ahead of all else |
| Lease | A proof on the route in use | A stamp over any path |

Routes per origin were a conjecture, to be kept only if they won on the same workloads.

| Workload | Per name | Per origin |
| --- | --- | --- |
| `reroute`, 8 cores | 0.8 to 1.6 million restarts | None |
| Two tiers, 600 relays, storms, 32 cores | 17 million excess restarts, 4,322 reappearances | None |
| A restarted gateway holds the table | Up to 70 s | Under 1 s |
| 113 relays on 8 cores, ends while a gateway dies | 4 s | 186 to 310 ms |

The left column is again from the review, which also measured the middle way: a lease per origin on top of routes per name. It passed `reroute` in 3 of 4 runs, still had 167,000 excess restarts
on two tiers, and took 20% more CPU time. [Performance](../docs/performance.md) has the current figures.

## What it costs

- A relay has one claim of each name, so a reroute needs a round trip to the new parent, where the release had a backup. No subscriber sees that, because the lease does not depend on the route. Frames pause for it.
- A new parent sends the IDs of the origin's names on v2, and the names on v1. That step grows with the origin's names; only the relays behind it get one message per origin. A digest of the live set could replace the IDs.
- Stamps cost origins times tree links per tick, about 9% of the steady CPU time at 600 relays.
- Proofs remain for routes through the release, and with them most rules of `routing/proof.go`. [Mixed meshes](mixed-mesh-rules.md) has those.

## Wrong guesses

- The first version kept publications in Go maps. It had the right complexity and failed all the same, on cache misses; see [memory layout](memory-layout.md).
- Ordering the work inside the relay was expected to be enough. It is not where relays share cores; see [overload](overload.md).
