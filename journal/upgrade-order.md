# The order of an upgrade from the release

## Problem

`upgrade-release` first replaced 30 random relays every 8 s, with storms in the middle, as `upgrade` does. On 600 relays of two tiers and 24 hosts of 8 cores
it had 45 million false ends and 1,600 stale names, from the second batch until the last gateway of the release was gone. The rollback of a random quarter was clean.

## Runs

One run each, with the release's binary (0556bc2). The first five had 24 hosts and the last one 16.

| Order | New build | Result |
| --- | --- | --- |
| Random, with storms at 85 and 93 s | f219177 | 45.1 million false ends |
| Random, four batches, no storm | fc45997 | 24.7 million false ends |
| The control: the same four batches, from the release to the release | | 23.4 million false ends |
| Edges first, then four gateways at a time, with storms at 85 and 93 s | fc45997 | The first ten batches were clean, with starts of at most 1.6 s. The first storm fell into the next batch: 43.8 million false ends, until the gateways were replaced. |
| Edges already new, four gateways at a time, `GOMAXPROCS=4` | fc45997 | 368,582 false ends from the fourth batch on, and no late start |
| Edges first, one gateway at a time, storms afterwards, `GOMAXPROCS=4` | 349ffea | Passed |

[measurements.md](measurements.md) has the repetitions of the last one.

## Causes

- The release collapses by itself, as the control shows. One of its gateways takes half a core in steady state. When it restarts, each of its edges sends it 10,000 to 38,000 claims.
- New edges add no load to it. On 160 relays a gateway of the release took 8.3 core-seconds with its own edges and 8.5 with new ones.
- A new gateway among 73 edges of the release was overloaded too: it used a whole core, 65% of it in reviews of an origin's routes. That was fixed later, and the random order was not run again.

## Decision

The runbook and the scenario replace the edges first, so that no gateway restarts among edges of the release, and then one gateway at a time. The scenario's storms
now follow the last gateway. **That is a lighter workload than the first one**: a storm that meets a batch while the release's gateways still run causes false ends, which the new build cannot prevent.
The pace and `GOMAXPROCS` were not varied alone. Gateways first was not run, because it restarts every gateway among edges of the release.

`upgrade-release` was at first changed to the order that passes, which hid a failing fault test. It has its original workload again, and still fails. The runbook's order is the separate scenario `upgrade-release-ordered`.
