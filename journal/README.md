# Journal

Each entry records one decision: the problem, the options with their figures, and what failed. It describes the code of its time, which [the manual](../README.md#documentation) may have superseded.
[Outcomes](bug-outcomes.md) has a row for each bug of versions 0.4 and 0.3, and [bugs/](bugs) the records of single bugs.

## Leases and routing

- [Live sets are the only lease](one-lease.md)
- [Leases and routes per origin](routes-per-origin.md)
- [Routing core: where it departs from a per-name path vector](routing-core.md)
- [The name log](name-log.md)
- [Fastest-path trees and windows](fastest-path-trees.md)
- [Stamps around a broken tree](stamps-around-a-broken-tree.md)
- [Defining a false end](false-ends.md)
- [Silent failures on saturated hosts](unresponsive-links.md)
- [How links come up](link-start.md)
- [Rules that the simulation added to the new core](mixed-mesh-rules.md)
- [Proxy sets at the border of an external relay](proxy-sets.md)
- [What a border tells an external relay](border-announcements.md)
- [External relays](external-relays.md)
- [Growth, restarts and bytes per end](growth.md)

## Publishers, takeovers and moves

- [IDs that are both an identity and a rank](publication-ids.md)
- [The leases of `Watch` under a backlog](watch-leases-under-backlog.md)
- [A takeover has a gap](takeover-gap.md)
- [The live set marks each move](move-marks.md)
- [One rule for publishers](publisher-confirmation.md)
- [Takeovers without wall clocks, and the rules that remain](takeover-rules.md)
- [A move is no restart](publisher-moves.md)
- [Splicing the logs of a MoQT publisher](moqt-moves.md)
- [Standbys, drains and healed links](standbys-and-drains.md)
- [Client hand-over, and a lease for Watch](client-handover.md)
- [Where a drain sends its clients](drain-steering.md)
- [Herds that leave a draining relay](departing-herds.md)

## Overload and speed

- [Leases under overload](overload.md)
- [Large reroutes and overload](large-reroutes.md)
- [Starved hubs](starved-hubs.md)
- [A starved relay changes its processor](processor-migration.md)
- [Holding the starts of a contested backlog](held-starts.md)
- [Watchers read a shared log](watcher-logs.md)
- [Fair turns on a client loop](fair-turns.md)
- [Standbys and hubs under load](standbys-and-hubs-under-load.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [Batching a relay's wake-ups](wake-up-batching.md)
- [Protecting ends without holding starts](ends-before-starts.md)
- [Ends on a saturated host](ends-on-a-saturated-host.md)
- [The cost of live sets and stamps](live-set-cost.md)
- [Reviews of origins](origin-reviews.md)
- [The cost of a cold table](cold-table-cost.md)
- [The cost of drains and failures](reroute-cost.md)
- [What a storm's packets cost](packet-cost.md)
- [Loss in storms](loss-in-storms.md)
- [Where a storm's time goes](storm-cost.md)
- [CPU time in storms](storm-cpu.md)
- [CPU time under steady churn](steady-cpu.md)
- [Wake-ups and stamps](wake-ups-and-stamps.md)
- [Routine packets and stamp rounds](routine-packets.md)
- [A relay's resident memory](memory.md)
- [Memory layout, and the roofline of a storm](memory-layout.md)

## Frames

- [When a viewer may skip, and where it starts](viewer-results.md)
- [When an origin acknowledges an ended log](acknowledgement.md)
- [Frames as a log](track-log.md)
- [What the Go package reports about a track](go-client-results.md)
- [An event loop for media](media-loop.md)
- [Frames of neighbors that carry no records](media-adapters.md)
- [Media under overload](media-overload.md)
- [Frames across a publisher's move](frames-across-a-move.md)
- [Frames on a busy host](frames-on-a-busy-host.md)
- [`Subscribe` returns nil without the groups that `moq-relay` could not send](discarded-group-headers.md)
- [Forwarding frames across reroutes](forwarding.md)
- [Two million subscriptions](subscriptions.md)
- [A gateway's cores](gateway-cores.md)
- [How a writer learns of a takeover](takeover-notices.md)

## Transports and client protocols

- [What a moq-lite viewer gets when the end of a MoQT group is assumed](assumed-ends-of-moqt-groups.md)
- [An own QUIC for peer links](peer-quic.md)
- [Congestion control on peer links](congestion-control.md)
- [CPU cost of the transport](transport-cpu.md)
- [Client transports](client-transports.md)
- [The project's QUIC for untrusted clients](client-quic.md)
- [Clients on event loops](client-event-loops.md)
- [Reconnection behind one address](client-reconnection.md)
- [A reconnect herd](reconnect-herd.md)
- [Client protocol versions](client-versions.md)
- [IETF MoQT](moqt.md)

## Access and the fleet

- [`events` merges the streams of three relays](merged-event-streams.md)
- [Revocation, strict tokens, and what other implementations refuse](access.md)
- [Tokens, reports, the peer QUIC and browsers](access-and-health.md)
- [Limits of clients](client-limits.md)
- [Whom a relay sheds](shedding.md)
- [Credentials for the admin server](admin-access.md)
- [Starts and ends for backends](event-stream.md)
- [Viewers, bytes and history](audience-and-history.md)
- [One source of settings, and takedowns](fleet-source.md)
- [Relays that come and go](dns-discovery.md)
- [One command for an upgrade](rollout.md)
- [The order of an upgrade from the release](upgrade-order.md)
- [Metrics library](metrics-library.md)

## Simulation, lab and tests

- [Whole relays in virtual time](relays-in-virtual-time.md)
- [Simulation: what it found, and how each fault was fixed](simulation.md)
- [Simulating two builds and overload](simulation-of-builds-and-overload.md)
- [A million schedules](a-million-schedules.md)
- [Graph families](graph-families.md)
- [Link emulation](link-emulation.md)
- [A cheaper link emulator](lab-emulator.md)
- [The lab's own overhead](lab-overhead.md)
- [The last leg of an announcement: from the relay to the lab's observer](lab-observers.md)
- [Cheaper clients in the lab](lab-clients.md)
- [Stalls of the relay's tests](ci-stalls.md)
- [The manual](manual.md)
- [Installation, stored files and old programs](release-checks.md)

## Large runs and comparisons

- [Standbys at 600 relays, against 0.4](standbys-at-600-relays.md)
- [Measurements of the rebuilt core](measurements.md)
- [600 relays on several machines](several-machines.md)
- [Hosts that are lost or partitioned during a run](lab-host-faults.md)
- [The next target: 2,000 relays and 250,000 broadcasts](lab-next-target.md)
- [Lab clients that move, and 2 million subscriptions](lab-production-scale.md)
- [Checking the fleet features at 60 relays](fleet-checks.md)
- [A benchmark of the edge](edge-benchmark.md)
- [Peer comparisons and many client sessions](peer-comparison.md)
- [Figures that the manual published earlier](earlier-figures.md)

## Independent checks

- [Independent audits](audit.md)
- [Design review](design-review.md)
- [Reviews of the built-in client stack](client-quic-review.md)
- [Independent checks of the new lease, publisher rule and track log](independent-checks-of-the-rewrite.md)
- [Independent check of the tests changed between `7af23a1` and `3b0b48fc`](independent-check-of-changed-tests.md)
- [Independent checks of moves and the name log](independent-checks-of-moves-and-the-name-log.md)
- [Independent checks of links, client protocols and the fleet](independent-checks-of-links-protocols-and-the-fleet.md)
- [Independent check of the promises](independent-check-of-the-promises.md)
