package relay

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/routing"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// routesPerQuery bounds the time for which a route list holds the mutex at once.
const routesPerQuery = 64

// queryCore returns the result of queryLocked, or ctx.Err() if ctx ends while it waits for the mutex.
func queryCore[Result any](ctx context.Context, r *Relay, queryLocked func(now time.Duration) Result) (result Result, err error) {
	select {
	case r.adminQuery <- struct{}{}:
	case <-ctx.Done():
		return result, ctx.Err()
	}
	results := make(chan Result, 1)
	go func() {
		results <- queryLocked(r.lockAndAdvance())
		r.mutex.Unlock()
		<-r.adminQuery
	}()
	select {
	case result = <-results:
		return result, nil
	case <-ctx.Done():
		return result, ctx.Err()
	}
}

// GetStatus implements admin.Source.
func (r *Relay) GetStatus(ctx context.Context) (admin.Status, error) {
	return queryCore(ctx, r, r.getStatusLocked)
}

func (r *Relay) getStatusLocked(now time.Duration) admin.Status {
	table := r.node.GetTable().GetStatistics()
	status := admin.Status{
		Name:             r.initialSettings.Name,
		ID:               r.id,
		Protocol:         r.initialSettings.Protocol,
		Version:          admin.GetBuildVersion(),
		Uptime:           now,
		Ready:            r.isSynchronized && !r.isDraining,
		Draining:         r.isDraining,
		LongestRouteHops: table.LongestRoute,
		Counts: admin.Counts{
			AnnouncedBroadcasts: table.ShownCount,
			LocalPublications:   table.LocalCount,
			NamesInGrace:        table.GraceCount,
			TableRecords:        table.RecordCount,
			Tombstones:          table.TombstoneCount,
			Chains:              table.ChainCount,
			ClientSessions:      len(r.clients),
			Subscriptions:       r.forwarder.CountPeerSubscriptions(),
			Tracks:              r.forwarder.CountTracks(),
			Goroutines:          runtime.NumGoroutine(),
		},
		Counters: admin.Counters{
			Starts:        table.StartCount,
			CleanEnds:     table.CleanEndCount,
			FaultEnds:     table.FaultEndCount,
			Reroutes:      table.RerouteCount,
			Probes:        table.ProbeCount,
			RefusedClaims: maps.Clone(r.clientRefusals),
			Suspensions:   r.closedLinkSuspensions,
			Frames:        r.forwarder.CountReceivedFrames(),
		},
	}
	for refusal := routing.RefusalNone + 1; refusal < routing.RefusalCount; refusal++ {
		status.Counters.RefusedClaims[refusal.String()] = table.Refusals[refusal]
	}
	for c := range r.clients {
		status.Counts.Subscriptions += c.media.CountSubscriptions()
	}
	for _, p := range r.peers {
		status.Counters.Suspensions += p.link.GetStatistics().SuspensionCount
	}
	return status
}

// ListPeers implements admin.Source.
func (r *Relay) ListPeers(ctx context.Context) ([]admin.Peer, error) {
	return queryCore(ctx, r, r.listPeersLocked)
}

func (r *Relay) listPeersLocked(time.Duration) []admin.Peer {
	var peers []admin.Peer
	for _, p := range r.peers {
		peers = append(peers, p.describePeerLocked())
	}
	for _, p := range r.externalPeers {
		peers = append(peers, p.describePeerLocked())
	}
	for _, d := range r.dialers {
		if r.peers[d.peerID] == nil {
			peers = append(peers, admin.Peer{
				Name: d.peerName, ID: d.peerID, Address: d.address, State: admin.PeerConnecting, Dialer: true, LastError: d.lastError,
			})
		}
	}
	return peers
}

func (p *peer) describePeerLocked() admin.Peer {
	session, link, claims := p.peerSession.GetStatistics(), p.link.GetStatistics(), p.link.CountClaims()
	description := admin.Peer{
		Name:           p.peerName,
		ID:             p.id,
		Address:        p.session.GetRemoteAddress().String(),
		Protocol:       getProtocolName(p.session.GetProtocol()),
		State:          admin.PeerUp,
		Dialer:         p.peerSession.IsDialer(),
		RTT:            session.SmoothedRoundTrip,
		ClaimsReceived: claims.Received,
		ClaimsSelected: claims.Selected,
		ClaimsExported: claims.Exported,
		Sent: admin.Traffic{
			AnnounceMessages: link.SentMessageCount, StreamBytes: p.sentBytes, QUICBytes: session.BytesSent, QUICPackets: session.PacketsSent,
		},
		Received: admin.Traffic{
			AnnounceMessages: link.ReceivedMessageCount, StreamBytes: p.receivedBytes, QUICBytes: session.BytesReceived, QUICPackets: session.PacketsReceived,
		},
		LostPackets: session.PacketsLost,
		Suspensions: link.SuspensionCount,
	}
	if p.link.IsSuspended() {
		description.State = admin.PeerSuspended
	} else if !p.synchronization.hasHeartbeat {
		description.State = admin.PeerConnecting
	}
	return description
}

func getProtocolName(protocol string) string {
	if protocol == transport.ProtocolV1 {
		return config.ProtocolV1
	}
	return config.ProtocolV2
}

// ListRoutes implements admin.Source.
func (r *Relay) ListRoutes(ctx context.Context, prefix string, limit int) (admin.RouteList, error) {
	var list admin.RouteList
	type listing struct {
		names      []string
		matchCount int
	}
	matches, err := queryCore(ctx, r, func(time.Duration) (matches listing) {
		matches.names, matches.matchCount = r.node.GetTable().ListNames(prefix, limit)
		return matches
	})
	if err != nil {
		return list, err
	}
	list.MatchCount = matches.matchCount
	for names := range slices.Chunk(matches.names, routesPerQuery) {
		routes, err := queryCore(ctx, r, func(now time.Duration) (routes []admin.Route) {
			for _, name := range names {
				routes = append(routes, r.describeRouteLocked(name, now).Route)
			}
			return routes
		})
		if err != nil {
			return admin.RouteList{}, err
		}
		list.Routes = append(list.Routes, routes...)
	}
	return list, nil
}

// GetRoute implements admin.Source.
func (r *Relay) GetRoute(ctx context.Context, name string) (admin.RouteDetail, error) {
	return queryCore(ctx, r, func(now time.Duration) admin.RouteDetail { return r.describeRouteLocked(name, now) })
}
