package relay

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/logging"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// These bound the time for which an admin query holds the mutex at once.
const (
	routesPerQuery  = 64
	recordsPerQuery = 512
)

// maxQueryBurst is how long an admin query runs before it sleeps. On one core, the Go
// scheduler polls the sockets only when no goroutine can run, or every 10 ms.
const (
	maxQueryBurst = time.Millisecond
	queryPause    = 200 * time.Microsecond
)

// queryPacer spaces the steps of one admin query. Its value is the time of the last pause.
type queryPacer time.Time

func (p *queryPacer) isPauseDue() bool { return time.Since(time.Time(*p)) >= maxQueryBurst }

// pauseIfDue must be called without the mutex.
func (p *queryPacer) pauseIfDue() {
	if p.isPauseDue() {
		time.Sleep(queryPause)
		*p = queryPacer(time.Now())
	}
}

// pauseIfDueLocked releases the mutex for the pause. A map may change between the steps of its iteration.
func (r *Relay) pauseIfDueLocked(pacer *queryPacer) {
	if pacer.isPauseDue() {
		r.mutex.Unlock()
		pacer.pauseIfDue()
		r.mutex.Lock()
	}
}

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
	status, err := queryCore(ctx, r, r.getStatusLocked)
	if err == nil {
		err = r.visitClients(ctx, func(c *client) { status.Counts.Subscriptions += c.media.countSubscriptions() })
	}
	if err != nil {
		return admin.Status{}, err
	}
	return status, nil
}

func (r *Relay) getStatusLocked(now time.Duration) admin.Status {
	table, announced := r.node.Table.GetStatistics(), r.node.Announcer.GetStatistics()
	state, media := r.getStateLocked(), r.media.getStatistics()
	status := admin.Status{
		Name:                r.initialSettings.Name,
		ID:                  r.id,
		Protocol:            r.initialSettings.Protocol,
		Version:             admin.GetBuildVersion(),
		APIVersion:          admin.APIVersion,
		Uptime:              now,
		State:               state,
		Ready:               state == admin.StateReady,
		Draining:            state == admin.StateDraining,
		LacksTable:          r.getTableStateLocked() != admin.StateReady,
		TableFull:           r.node.Table.IsFull(),
		NoTransit:           r.initialSettings.NoTransit,
		DiscoversPeers:      r.peerEntries.hasMembers(),
		MaxBroadcasts:       r.limits.MaxBroadcasts,
		ReloadFailed:        r.health.hasReloadFailed,
		CertificateExpiries: r.getCertificateExpiries(),
		Sources:             r.sources.Load().ListStatuses(),
		LongestRouteHops:    table.LongestRoute,
		Counts: admin.Counts{
			AnnouncedBroadcasts: table.AnnouncedCount,
			LocalPublications:   table.LocalCount,
			NamesInGrace:        table.UnroutedCount,
			TableRecords:        table.RecordCount,
			TableFreeCapacity:   r.node.Table.CountFreeCapacity(),
			Tombstones:          table.TombstoneCount,
			Chains:              table.ChainCount,
			ClientSessions:      len(r.clients),
			Subscriptions:       media.peerSubscriptionCount,
			Tracks:              media.trackCount,
			MediaMemoryBytes:    int64(media.memory.getUsedBytes()),
			MaxMediaMemoryBytes: int64(media.memory.maxBytes),
			BlockedNames:        r.blocked.Load().CountPrefixes(),
			EventStreams:        r.changes.streamCount,
			Goroutines:          runtime.NumGoroutine(),
		},
		Counters: admin.Counters{
			Starts:               announced.StartCount,
			CleanEnds:            announced.CleanEndCount,
			FaultEnds:            announced.FaultEndCount,
			Reroutes:             table.RerouteCount,
			Probes:               table.ExpediteCount,
			RefusedClaims:        maps.Clone(r.clientRefusals),
			Suspensions:          r.closedLinkSuspensions,
			Frames:               media.receivedFrameCount,
			ClientRefusals:       r.GetRefusalCounts(),
			RefusedSubscriptions: media.getRefusalsByLabel(),
			ClientEgressBytes:    media.clientBytes,
			DroppedLogRecords:    logging.CountDroppedRecords(),
			DroppedAccessRecords: r.accessLog.CountDroppedRecords(),
			FailedReloads:        r.health.failedReloadCount,

			UnsupportedPeerSessions: r.health.unsupportedSessionCount,
		},
	}
	for refusal := claims.RefusalNone + 1; refusal < claims.RefusalCount; refusal++ {
		status.Counters.RefusedClaims[refusal.String()] = table.Refusals[refusal]
	}
	for _, p := range r.peers {
		status.Counters.Suspensions += p.link.GetStatistics().SuspensionCount
	}
	for _, destination := range r.selectDestinationsLocked() {
		status.DrainDestinations = append(status.DrainDestinations, destination.Address)
	}
	return status
}

// ListPeers implements admin.Source.
func (r *Relay) ListPeers(ctx context.Context) ([]admin.Peer, error) {
	return queryCore(ctx, r, r.listPeersLocked)
}

func (r *Relay) listPeersLocked(time.Duration) []admin.Peer {
	var peers []admin.Peer
	pacer := queryPacer(time.Now())
	for _, p := range r.peers {
		peers = append(peers, p.describePeerLocked())
		r.pauseIfDueLocked(&pacer)
	}
	for _, p := range r.externalPeers {
		peers = append(peers, p.describePeerLocked())
	}
	return r.appendUnlinkedPeersLocked(peers)
}

// appendUnlinkedPeersLocked adds the configured and the lost peers that are not among linkedPeers.
func (r *Relay) appendUnlinkedPeersLocked(linkedPeers []admin.Peer) []admin.Peer {
	peers := linkedPeers
	for d := range r.iterateDialers {
		if r.peers[d.peerID] == nil && !d.isOwnAddress {
			peers = append(peers, admin.Peer{
				Name: d.peerName, ID: d.peerID, Address: d.address, State: admin.PeerConnecting, Dialer: true, LastError: d.lastError,
			})
		}
	}
	appendIfAbsent := func(absent admin.Peer) {
		if !slices.ContainsFunc(peers, func(peer admin.Peer) bool { return peer.Name == absent.Name }) {
			peers = append(peers, absent)
		}
	}
	for _, lost := range r.health.lostPeers {
		appendIfAbsent(lost.Peer)
	}
	for _, name := range r.externalNames {
		appendIfAbsent(admin.Peer{Name: name, State: admin.PeerDown, External: true})
	}
	return peers
}

func (p *peer) describePeerLocked() admin.Peer {
	session, link := p.peerSession.GetStatistics(), p.link.GetStatistics()
	var claims claims.ClaimCounts
	if p.link.GetPeer() != nil {
		claims = p.link.GetPeer().CountClaims()
	}
	cost, isBackup := p.relay.policy.GetLinkPolicy(p.peerName)
	return admin.Peer{
		Name:           p.peerName,
		ID:             p.id,
		Address:        p.session.GetRemoteAddress().String(),
		Protocol:       getProtocolName(p.session.GetProtocol()),
		State:          p.getStateLocked(),
		Dialer:         p.peerSession.IsDialer(),
		Cost:           cost,
		Backup:         isBackup,
		RTT:            session.SmoothedRoundTrip,
		ClaimsReceived: claims.Received,
		ClaimsSelected: claims.Selected,
		ClaimsExported: claims.Exported,
		Sent: admin.Traffic{
			AnnounceMessages: link.SentMessageCount, StreamBytes: link.SentBytes, QUICBytes: session.BytesSent, QUICPackets: session.PacketsSent,
		},
		Received: admin.Traffic{
			AnnounceMessages: link.ReceivedMessageCount, StreamBytes: link.ReceivedBytes, QUICBytes: session.BytesReceived, QUICPackets: session.PacketsReceived,
		},
		LostPackets: session.PacketsLost,
		Suspensions: link.SuspensionCount,
	}
}

func (p *peer) getStateLocked() admin.PeerState {
	switch {
	case p.link.IsSuspended():
		return admin.PeerSuspended
	case p.link.GetPeer() == nil:
		return admin.PeerConnecting
	}
	return admin.PeerUp
}

func getProtocolName(protocol string) string {
	if protocol == transport.ProtocolV1 {
		return config.ProtocolV1
	}
	return config.ProtocolV2
}

// visitClients calls visitLocked for each client, and releases the mutex between batches.
// After an error a call may still be running.
func (r *Relay) visitClients(ctx context.Context, visitLocked func(*client)) error {
	_, err := queryCore(ctx, r, func(time.Duration) (result struct{}) {
		pacer := queryPacer(time.Now())
		for c := range r.clients {
			visitLocked(c)
			r.pauseIfDueLocked(&pacer)
		}
		return result
	})
	return err
}

// listNames returns the first limit names for which isMatch holds, sorted, and the number of all such names.
func (r *Relay) listNames(ctx context.Context, isMatch func(name string) bool, limit int) ([]string, int, error) {
	var names []string
	matchCount := 0
	err := r.visitPublications(ctx, func(p *claims.Publication) {
		if name := p.GetName(); isMatch(name) && (!p.HasSiblings() || r.node.Table.FindName([]byte(name)) == p) {
			names, matchCount = append(names, name), matchCount+1
		}
	}, func() {
		if len(names) > 2*limit {
			names = selectFirstNames(names, limit)
		}
	})
	if err != nil {
		return nil, 0, err
	}
	return selectFirstNames(names, limit), matchCount, nil
}

func selectFirstNames(names []string, limit int) []string {
	slices.Sort(names)
	names = slices.Compact(names) // A name can move to a later record during the scan.
	return names[:min(limit, len(names))]
}

// GetAdminPolicy implements admin.Source.
func (r *Relay) GetAdminPolicy() auth.AdminPolicy {
	lacksDocument := r.health.lacksDocument.Load() // Before the keys, which applySources stores first.
	keys := r.keyMaterial.Load()
	policy := auth.AdminPolicy{Tokens: keys.AdminTokens, DeniedNames: keys.Policy.DeniedSubjects, LacksDenials: lacksDocument}
	if r.initialSettings.AdminTLS {
		policy.Credentials = keys.Credentials
	}
	return policy
}

// ListRoutes implements admin.Source.
func (r *Relay) ListRoutes(ctx context.Context, prefix string, limit int) (admin.RouteScan, error) {
	return r.listRoutes(ctx, func(name string) bool { return strings.HasPrefix(name, prefix) }, limit)
}

// SearchRoutes implements admin.Source.
func (r *Relay) SearchRoutes(ctx context.Context, text string, limit int) (admin.RouteScan, error) {
	text = strings.ToLower(text)
	return r.listRoutes(ctx, func(name string) bool { return strings.Contains(strings.ToLower(name), text) }, limit)
}

func (r *Relay) listRoutes(ctx context.Context, isMatch func(name string) bool, limit int) (admin.RouteScan, error) {
	allNames, matchCount, err := r.listNames(ctx, isMatch, limit)
	return admin.RouteScan{MatchCount: matchCount, Routes: func(yield func(admin.Route, error) bool) {
		pacer := queryPacer(time.Now())
		for names := range slices.Chunk(allNames, routesPerQuery) {
			pacer.pauseIfDue()
			routes, err := queryCore(ctx, r, func(now time.Duration) (routes []admin.Route) {
				for _, name := range names {
					routes = append(routes, r.describeRouteLocked(name, now).Route)
				}
				return routes
			})
			if err != nil {
				yield(admin.Route{}, err)
				return
			}
			for _, route := range routes {
				if !yield(route, nil) {
					return
				}
			}
		}
	}}, err
}

// GetRoute implements admin.Source.
func (r *Relay) GetRoute(ctx context.Context, name string) (admin.RouteDetail, error) {
	return queryCore(ctx, r, func(now time.Duration) admin.RouteDetail {
		detail := r.describeRouteLocked(name, now)
		detail.HistoryEntries = r.listHistoryLocked(name, now)
		return detail
	})
}
