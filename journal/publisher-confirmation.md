# One rule for publishers

## Problem

The answer to a ping overtakes an end that waits in its client or for a retransmission. If that answer passes a gate, an ended name reappears.
7e914c8 inferred from packet gaps and sizes whether a client had undelivered data, and from rates of ends whether a listing was ahead of the announce stream.
That took 1,123 lines in nine files, which the simulation did not run. Eleven known issues came from it, among them names that stayed missing for 20 s.

While its other packets arrive, a client with a queued end gives the relay the same input as one without an end. No inference can separate them. Only a question can.

## Options

| Option | Why not |
| --- | --- |
| Stream offsets, packet gaps | They cannot show data that was never sent. |
| Close the session when its lease expires | It does not cover standbys, and `@moq/net` reconnects only through `Reload`. |
| Only answers as evidence | It ends congested or blocked publishers. |
| **A new request after each gate** | Chosen. It costs one round trip, which a gate needs anyway. |

The measurement has real processes and QUIC, and 720 sessions per row. They have outages of up to 7 s, up to 10% loss and round trips of up to 0.6 s, and end half of their names in the outage.
It is `go test -tags measurement ./test/faults -run TestRandomPublishers -v -publisher-seed N`, with `-publisher-echo` or `-publisher-relay`.

| Sessions with | Reappearance | Late start | Late end | False end |
| --- | --- | --- | --- | --- |
| Prototype: pings only (control) | 280 | 0 | 243 | 0 |
| Prototype: listings | 0 | 12 | 8 | 0 |
| Prototype: echo | 0 | 3 | 6 | 0 |
| Prototype: echo as the only evidence | 0 | 5 | 0 | 4 |
| Prototype: a gate after 0.7 s without input | 0 | 16 | 0 | 2 |
| 7e914c8, beside the prototypes | 0 | 140 | 3 | 0 |
| 7e914c8, seeds 31 to 38 | 0 | 137 | 2 | 0 |
| **Listings,** same seeds | 0 | 12 | 0 | 0 |
| **Echo,** same seeds | 0 | 1 | 1 | 0 |

The last three rows ran at the same time on a busy host, and their seeds were not used for tuning. Eleven of the twelve late starts are of sessions that list over 400 names.
The one late end followed two outages, and was not traced. The prototype's gate after 0.7 s also ended a live, congested Chromium publisher.

## What the prototype lost

| Case | Resolution |
| --- | --- |
| A takeover ended because its client could not answer within a lease. | Pings renew a held publication shortly before it expires. 7e914c8 did that too, and the renewal then passed other relays' gates. The live set now marks the publication. The two bits of a state are all used, and a new item would not cross 7e914c8, so the mark is a further silent member. |
| A start was delayed for longer than the table remembers a gate. | An archive of gates. Confirming every start of an idle session would cost each a round trip. The 4,096 slots of 7e914c8 were full after any storm. A map failed the test that a table returns its memory (16.7 MB against a limit of 8.3), so it is a Bloom filter. |
| Another relay's gate preceded the origin's. | Standbys are in the state Slow. That covers a lead of 0.5 s: 12 of 30,000 `lost-end` schedules fail without it, and none with it. It does not cover a takeover in progress, for which 7e914c8 had the same lag while it inferred undelivered data: without inference, the lag would delay every takeover. The other relay adds its delay to the new origin to such a gate instead. A fixed 0.5 s would have slowed every move between nearby relays. |
| The old ID of a name that was replaced in an outage returned. | An echo follows those ends too, and a listed name must have the publication's hop ID. `@moq/net` keeps one hop ID, so its listing equals that of a name that was not replaced. Deferring confirmations while ends of gated names arrive fixes that, but fails both tests in which a session keeps changing other names, and has no bound. |
| A client lists a name that it has ended. | Not fixable. A client that ends its names one by one after a true listing sends the same bytes, and those names must start in 3 s. 7e914c8 guessed from the rate of ends, which caused 127 of its 140 late starts. |

## Late ends after two outages

A client ends a name in a short outage. Between that and a second one it answers a ping but repeats nothing, and the ping renews the name for a lease.
A gap of 0.7 s therefore holds the session's names until an answer, or until the lease is about to expire. That deadline trades late ends against false ends.
The congested sessions send 160 kbit/s over 12 to 64 kbit/s, and have no outage.

| Pings count again at an age of | Late ends after two outages | False ends when congested |
| --- | --- | --- |
| 7e914c8 | 5 of 72, 5 of 120, 4 of 135 | 0 of 180, 0 of 135 |
| 3.25 or 3.3 s | 5 and 6 of 72, 3 of 120 | 1 of 180 |
| 3.85 s | 0 of 120 | 9 of 180 |
| 3.85 s, and no hold if the link was congested before the gap | Not run | 8 and 9 of 180 |
| Also 3 s if it is congested now | 0 of 135, for both kinds | 2 of 135 with echoes, 6 of 135 with listings |

The fourth row was a wrong guess: the gap that starts the hold is the onset of the congestion. Of the last row's eight false ends, seven were at 12 kbit/s, and seven had 10% loss.
Those links are far outside the assumed round trip, and a timely end comes first, but 7e914c8 kept them. A fourth seed of that row is left out: all three builds, which ran at the same time, had late ends in the same sessions, which points to a stall of the host.

A hold that began at the onset of congestion can also end sooner. These runs use `-publisher-kinds congestion,two-outages`, with listings unless stated.

| The hold ends | Late ends | False ends |
| --- | --- | --- |
| 7e914c8, seeds 51 to 53 | 2 of 135 | 0 of 135 |
| At 3 s | 0 | 4 |
| At any late answer | 3 of 90 | 1 of 90 |
| At the second late answer in a row | 3 | 0 |
| **At a further gap after a late answer** | 0, and 1 with echoes | 1, and 3 with echoes |
| The same on the unused seeds 61 to 63 | 0, and 1 with echoes | 1, and 2 with echoes |
| 7e914c8 on those | 8 | 1 |

The counts are small, but each variant that ends more holds has more late ends.

## What the simulation found

Its publishers now have sessions, answer echoes or listings, and in 30% of the schedules have a send queue and loss.

- An origin that misses a takeover has no gate although other relays have one. The end of any newer publication is therefore a gate too. That removed five of the eight failures in 5,000 `lost-end` schedules.
- A relay of 7e914c8 withdraws the claim of a silent standby at once, and started an older one in between. A gated standby now stays Slow until a ping from 0.5 s after the gate is answered.
- A client can confirm its name, end it before a distant relay has its gate, and lose that end. The name then starts there until the end arrives: about 17 of 20,000 `lost-end` schedules, in which every end is delayed.
  A check that ignores the origin's gate fails 126 of 20,000. Delaying the request by the delay to the most distant relay leaves 10, in which the origin's gate is over 0.8 s later or absent.
  But 114 of 2,000 `slow-standby` schedules then have an extra restart, against none, and every gated start is slower, so it was not kept. An origin never learns of a gate from a partition.
  The promise therefore counts such an end from its arrival, and so does the simulation's check. `TestDelayedEndPassesNoGateOfAnyRelay` runs the strict one.

## Busy and large publishers

| Case on real processes | First version | Now | Change |
| --- | --- | --- | --- |
| `@moq/net` with all 100 streams in use, and one takeover | Closed after 15 s, with 34 names | No end | A spare stream |
| 20 standbys among 10,000 names at 1 Mbit/s | 2.83 s | 0.2 s | Single listings, 16 at a time |
| A cut of 3.1 s of that session | 7,577 restarts | None in 7 runs | A long outage holds the leases |

No transport reports its stream credit, and evicting a subscription would lose frames. A stream that is opened once and kept would leave a gap in the stream IDs, so each new stream is exchanged for the spare one.

Holding the leases still lost about 9,200 names in 3 of 6 runs. A later threshold for withholding was a wrong guess. Only the answer to a ping ended a hold, and the listing apparently blocked that answer. A tick now does so too, once a part of the listing has arrived.

## Takeovers after a partition

Without wall clocks, a relay that has just started looks like one that has become reachable. Making both take over in one step allowed a reappearance that 7e914c8 prevented, and gating both gives a gap to a publisher that moves to a new relay.
A takeover now passes the gate if this relay had an earlier stamp of the live set. After a partition of over 15 s it has forgotten the set, and the takeover is still one step.

An origin that marked its first seconds in its live set covered that too. But the mark's removal is a version of the set, which stamps wait for. At 4.55 s it raised the late starts of a schedule with a cut at 5.9 s from 1 to 3 in 10,000.
At 3 s it caused a false end in a schedule with a cut at 3.04 s. It was dropped; an age in the claim would have no such cost.

## What remains of the packet log

Any input still counts as evidence from 750 ms earlier, and the relay still acknowledges the packet after a gap at once, so that the client repeats what it lost. Neither confirms a name.
On QUIC, input counts only for 4.5 s after the last new acknowledgement. That bounds a lost end during a downlink cut at under 8.5 s, where it lasted for the whole cut. The promised 5 s would need 1.2 s, which two packets exceed at 12 kbit/s.
That limit was later [replaced](bugs/lost-end-during-a-downlink-cut.md), because the 5 s come first.
