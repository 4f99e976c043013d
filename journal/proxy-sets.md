# Proxy sets at the border of an external relay

## Problem

Proofs were the only lease of a route through an external relay, so they could not be deleted. The code for those links, 2,872 lines, mixed decisions
with goroutines and timers, and never ran in the simulation. It had two ways to verify each kind of name: one stream per name for the first 1,000, and shared ones for the rest.
The single streams saturated slow links.

## How evidence reaches the mesh

| Option | Outcome |
| --- | --- |
| Keep proofs for these routes | About 1,200 lines of the core stay, as measured by their deletion. |
| Tunnel a peer link through the external relay | Not built. It needs new relays on both sides at once, and does not show that the external relay can serve a name. |
| Ordinary live sets written by the border, with a publication ID derived from hop ID, name and generation | A prototype with a mock border passed on v1 and v2. But a relay behind a border of 7e914c8 gets no lease, so borders must be upgraded first. The two builds give one name different IDs, which restarts it. In the prototype, 7e914c8 also restarted a name twice at a failover between borders, because it lets a publication join only one set. |
| Sets of a kind of their own, whose members are keys of name and ID, and a conversion to and from proofs on links to 7e914c8 | Chosen. The IDs stay, and 7e914c8 sees only what it saw before. An upgrade and rollback of six relays beside two `moq-relay`s has no restart with borders first, last or alternating. |

The choice costs the conversion, about 300 lines that leave with the support for 7e914c8, and keeps the 90 lines for names that share an ID.
It also made the prototype's Silent state and the replacement of mostly silent sets unnecessary: leaving a proxy set simply ends nothing.

The code did not shrink as expected. `internal/external` has 763 lines, but the state machine has 2,070, and proxy sets 380.

## One table track for all names

Three alternating runs on 3 cores, with `moq-relay` 0.17.10:

| Workload | 7e914c8 | Table tracks only |
| --- | --- | --- |
| 1,000 names at 0.5 Mbit/s | 232 to 483 missing, 361 to 611 restarted | All start in 1.9 to 2.1 s |
| 5,000 at 1.5 Mbit/s | Over 4,000 missing | All start in 2.0 to 2.5 s |
| 1,300 over two links of 250 ms | 5.0 to 5.2 s | 1.9 s |
| 5,000 on a ring: last start | 0.69 to 0.74 s | 0.37 to 0.41 s |
| The same: cores of both borders | 0.29 to 0.32 | 0.07 |
| 5,000 foreign at 1.5 Mbit/s | 3.9 to 4.0 s | 2.1 s; 3.1 s in two of three earlier runs |
| 5,000 foreign, just after the border's start | 0.76 s | 1.9 s |
| The same 2 s later, one run | 0.31 s | 0.43 s |
| 40,000 exported to a leaf, one run | 0.28 s | 0.43 s |

7e914c8 counted a confirmation of a large table as only 0.6 s old, which by its constants lets a vanished publisher stay for 5.7 s. Every confirmation now counts as 1.35 s old.
That is why the gate after a relay's start takes longer, and why the ends of that storm take 2.8 s instead of 3.2 to 3.9 s.

Letting a round of queries wait for a table that is still arriving took the foreign table at 1.5 Mbit/s from 3.56 s to the figures above, by itself.
The second crossing remains. To date the first announcement by a ping would infer the order of two streams, and each renewal needs another crossing anyway.

## What the simulation found

The interop suite passed on the first version. A model of `moq-relay` then found these, of which most have the same logic in 7e914c8:

| Schedules | Wrong answer | Rule |
| --- | --- | --- |
| 30 of 500 failovers | A chain omitted an external relay, because those behind an unexpected responder were assumed to be none. | Only a confirmed hint supplies them. |
| 2 of 300 failovers | Two borders kept announcing lost routes, which hid the working one from `moq-relay`. | A lost imported route is withdrawn if the external relay shows another. |
| 1 of 600 | A one-way cut renewed a lease. | Evidence is capped at the last acknowledgement. |
| 5 of 500 | A vanished publisher behind two external relays stayed for up to 5.7 s. | Such a publisher must answer probes. |
| 1 of 2,000 | A name stayed without a route after its external relay had chosen another publisher. | On a proxied path, an announced name without a route asks other peers. |
| 6 of 2,000 | A restart was counted twice, or by only one link. | A pause of a lease is no restart, and each answer adopts the table's generation. |
| 2 of 30,000 | A name reappeared on a confirmation from the last 0.15 s of an idle timeout. | Its gate is 0.4 s later. To age all evidence by that much would take it from each failover. |
| 12 of 46,000 | A vanished publisher behind two external relays still stayed for up to 5.4 s, because its timeout ended the pending probes like refusals. | Probes that end together do not count. That leaves 4, of up to 5.3 s. They appear to be refusals by an external relay whose neighbor still offers the route. |
| 2 of 30,000, mixed | A new session with 7e914c8 never subscribed to proofs. | The adapter's state ends with the link. |

Two mistakes were the new design's own. Closing a table track as soon as its carrier had ended lost the ends in flight, so a storm's last end on a line of 16 hops took 3.8 s.
Ending a foreign publication as soon as a successor with a lower ID was listed gained little by itself, because the successor then waited 2.75 s as a standby. It is now one step.

## What remains

Each border counts the restarts of a publisher that keeps its hop ID, and an external relay with two routes hides some. 6 of 8,000 such schedules have an extra restart, two of them just after the publisher has left.
Counting by the pause alone would make borders agree more often, but would disagree with 7e914c8.
