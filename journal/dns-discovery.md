# Relays that come and go

## Problem

A name with two addresses gave one link, so a headless service gave a partitioned mesh whose relays were all ready. After a clean scale-in, `PeerLinkDown` fired at both gateways until a reload. `mesh` needed a hand-written list.
NATS learns its members from one seed, `moq-relay` polls a URL, and LiveKit uses Redis.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which addresses? | The first four that work, in each relay's own rendezvous order | All: 600 relays with 66 links each overload. The resolver's first: one hub. Neighbors in a ring: the diameter grows with the size. Keeping the first choice for good: two groups that start with different answers never join. |
| An address that leaves the name | Its link stays, and is not dialed again. | Closing it. Kubernetes removes a pod while it still drains, and some servers answer with a random subset. |
| A peer that drains | It no longer counts, so its replacement is dialed before it exits. | Waiting for the close |
| A name with one address per family | One dialer that races them, as before | One link per address, of which one would be a duplicate or unreachable for good |
| A clean departure | It is forgotten, unless the relay would be left without a peer. | A state `left`, which `mesh`, `rollout` and the alerts would each have to skip |
| A crash | It is listed for 15 minutes. | For good: autoscaled names accumulate. |
| The picture of the mesh | The relay crawls admin servers on request, with the crawler of `rollout`. | Its own trees, which have IDs but no names and no unused links |
| Large plans | All regions are linked up to 24, and then those at powers of two. | All pairs: 330 regions would give a gateway 329 links. |

The selection runs in the existing tick, and only for a name that has had several addresses.

A first dial at first counted as a link until it failed. With four dead addresses among eight, one test run in three then took over 20 s, since a silent address takes a whole handshake timeout. It now counts for 1 s, and twelve runs took at most 3.6 s.

Halving 60 relays without first removing them from DNS left one listed as `down`. Draining relays had dialed replacements for their own draining peers, and exited before those links could be closed.
A close is also one packet, so 1% loss would have turned 1% of clean departures into alerts. A draining relay now dials no new member, and the drain flag that a peer has already stated counts like its close.
Likewise, a restarted relay need not dial the fallback addresses of its previous process, so a lost peer is forgotten once another path reaches it. If it still needs the link, its own dialer raises the alert.

`dns-server` exists because Consul answers on a port of its own. It also lets a test give real processes a DNS server without privileges.
