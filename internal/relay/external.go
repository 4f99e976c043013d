package relay

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/core/border"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/external"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/media/litedriver"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// externalPeer is a session that a relay of another implementation has dialed.
type externalPeer struct {
	endpoint
	peerSession transport.PeerSession
	link        atomic.Pointer[external.Link] // Set by the peer's ANNOUNCE_REQUEST, which has its hop ID.
}

// coreLocker gives an external link the relay's mutex and clock.
type coreLocker struct{ relay *Relay }

func (l coreLocker) Lock() { l.relay.lockAndAdvance() }

// Unlock reviews first, since the link reads the routes that it has changed.
func (l coreLocker) Unlock() {
	l.relay.node.Table.Review()
	l.relay.unlockAndRun()
}

// setExternalNames closes the sessions of external relays that are no longer listed.
func (r *Relay) setExternalNames(names []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.externalNames = names
	for _, p := range r.externalPeers {
		if !slices.Contains(names, p.peerName) {
			go p.session.Close(transport.CodeClosed, "the peer was removed from the configuration")
		}
	}
}

// mayBeExternal is false for a listed name that negotiates v2: that relay has been replaced by one of ours.
func (r *Relay) mayBeExternal(session transport.PeerSession) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return session.GetProtocol() == transport.ProtocolV1 && slices.Contains(r.externalNames, session.GetPeerName())
}

// serveListedPeer serves a session that mayBeExternal. One of our relays begins with its subscription
// to the control track, whereas an external relay subscribes to nothing before it has had an announcement.
func (r *Relay) serveListedPeer(session transport.PeerSession) {
	stream := acceptFirstStream(session)
	if stream == nil {
		return
	}
	_ = stream.SetReadDeadline(time.Now().Add(r.stallTimeout)) // It fails only on a stream whose reads fail too.
	streamType, err := v1.ReadVarint(stream)
	if err != nil || streamType != v1.StreamSubscribe {
		serveTypedRequest(r.startExternalPeer(session), stream, streamType, err)
	} else if p := r.newPeer(session); r.commitAcceptedPeer(p) {
		go p.serveLink(nil)
		serveTypedRequest(p, stream, streamType, nil)
	}
}

func (r *Relay) startExternalPeer(session transport.PeerSession) *externalPeer {
	p := &externalPeer{peerSession: session, endpoint: endpoint{
		relay:          r,
		session:        session,
		peerName:       session.GetPeerName(),
		pendingHeaders: make(chan struct{}, maxPeerPendingHeaders),
	}}
	p.media = r.media.findHub(nil).attachSession(session, nil, p.createAdapter)
	time.AfterFunc(commitTimeout, func() {
		if p.link.Load() == nil {
			session.Close(transport.CodeTimeout, "the dialer requested no announcements")
		}
	})
	go r.enforcePeerCertificates(session)
	go p.acceptReceiveStreams(p)
	go p.acceptStreams(p, nil)
	return p
}

func (p *externalPeer) createAdapter(s *mediaSession, attached *driver.Session) neighborProtocol {
	config := litedriver.Config{Config: lite.Config{Remote: lite.RemoteExternal}, ExternalLink: p}
	s.configureAdapter(nil, &config.Config)
	config.Directory = externalDirectory{config.Directory, p}
	return litedriver.New(s.hub.adapter, attached, config)
}

// externalDirectory serves an external relay a standby that it has been offered in place of the announced publication.
type externalDirectory struct {
	lite.Directory
	peer *externalPeer
}

func (d externalDirectory) findStandby(name string) (standby lite.Served) {
	d.peer.relay.lockAndAdvance()
	defer d.peer.relay.mutex.Unlock()
	if link := d.peer.link.Load(); link != nil {
		if p := link.FindExportedStandbyLocked(name); p != nil {
			return lite.Served{Publication: media.Publication{ID: p.ID, Origin: p.GetOriginID()}, Run: p.GetRun()}
		}
	}
	return lite.Served{}
}

func (d externalDirectory) FindServed(name string) lite.Served {
	if standby := d.findStandby(name); standby.Publication.ID != 0 {
		return standby
	}
	return d.Directory.FindServed(name)
}

func (d externalDirectory) FindPublication(name string, id uint64) (media.Publication, lite.State) {
	publication, state := d.Directory.FindPublication(name, id)
	if state == lite.StateHidden && d.findStandby(name).Publication.ID == id {
		state = lite.StateAnnounced
	}
	return publication, state
}

func (p *externalPeer) handleAnnounceRequest(stream transport.Stream, request v1.AnnounceRequest) {
	r := p.relay
	link, err := p.installLink(request)
	if err != nil {
		r.logLimited("refused an external relay", "peer", p.peerName, "error", err)
		p.closeWithError(err)
		return
	}
	r.logger.Info("peer linked", "peer", p.peerName, "address", p.session.GetRemoteAddress().String(), "external_id", link.PeerID)
	go func() {
		if err := link.Run(stream); errors.Is(err, external.ErrClosed) { // installLink has replaced it.
			p.session.Close(transport.CodeDuplicate, reasonDuplicate)
		} else {
			p.closeWithError(err)
		}
		r.lockAndAdvance()
		r.removeExternalPeerLocked(p)
		r.unlockAndRun()
		r.logLimited("peer session closed", "peer", p.peerName, "cause", context.Cause(p.session.Context()))
	}()
}

// installLink replaces any link with the peer's name: that relay has restarted or given the link up.
func (p *externalPeer) installLink(request v1.AnnounceRequest) (*external.Link, error) {
	r, id, statistics := p.relay, request.ExcludeHop, p.peerSession.GetStatistics()
	r.lockAndAdvance()
	defer r.mutex.Unlock()
	switch holder := r.findExternalPeerLocked(id); {
	case request.Prefix != "" || p.link.Load() != nil:
		return nil, fmt.Errorf("ANNOUNCE_REQUEST for prefix %q, expected a single one for the empty prefix", request.Prefix)
	case id == 0 || id == r.id || r.peers[id] != nil || holder != nil && holder.peerName != p.peerName:
		return nil, fmt.Errorf("exclude hop is %d, expected the relay's own hop ID, non-zero and unique in the mesh", id)
	case r.isDraining || !slices.Contains(r.externalNames, p.peerName):
		return nil, fmt.Errorf("relay %q accepts no link from %q now", r.initialSettings.Name, p.peerName)
	}
	if index := slices.IndexFunc(r.externalPeers, func(other *externalPeer) bool { return other.peerName == p.peerName }); index >= 0 {
		r.removeExternalPeerLocked(r.externalPeers[index])
	}
	cost, isBackup := r.policy.GetLinkPolicy(p.peerName)
	link := external.NewLinkLocked(external.Config{
		Config: border.Config{
			Peer:  claims.PeerConfig{ID: id, Owner: &p.endpoint, Cost: cost, IsBackup: isBackup},
			Table: r.node.Table, Announcer: r.node.Announcer, Seed: rand.Uint64(),
			RoundTrip: statistics.MinRoundTrip, IdleTimeout: statistics.IdleTimeout, MaxAnnouncements: r.limits.MaxBroadcasts,
		},
		Session: p.peerSession, StreamLimit: int(min(statistics.StreamLimit, math.MaxInt32)),
		Clock: r.clock, Locker: coreLocker{r}, StallTimeout: r.stallTimeout,
	})
	p.link.Store(link)
	r.externalPeers = append(r.externalPeers, p)
	r.node.Announcer.ReportAllRoutes(true)
	return link, nil
}

func (r *Relay) removeExternalPeerLocked(p *externalPeer) {
	if index := slices.Index(r.externalPeers, p); index >= 0 {
		r.externalPeers = slices.Delete(r.externalPeers, index, index+1)
		p.link.Load().CloseLocked()
		r.node.Announcer.ReportAllRoutes(len(r.externalPeers) > 0)
	}
}

func (r *Relay) findExternalPeerLocked(id uint64) *externalPeer {
	for _, p := range r.externalPeers {
		if p.link.Load().PeerID == id {
			return p
		}
	}
	return nil
}

// ReserveStream implements litedriver.ExternalLink. A route through p implies that its link is set.
func (p *externalPeer) ReserveStream(onRevoked func()) (release func(), isReserved bool) {
	return p.link.Load().ReserveStream(onRevoked)
}

// WatchRestart implements litedriver.ExternalLink.
func (p *externalPeer) WatchRestart(name string) context.Context {
	return p.link.Load().WatchRestart(name)
}

// WaitForAnnouncements implements litedriver.ExternalLink.
func (p *externalPeer) WaitForAnnouncements(ctx context.Context) bool {
	return p.link.Load().WaitForAnnouncements(ctx)
}

// RefreshTrack implements litedriver.ExternalLink.
func (p *externalPeer) RefreshTrack(ctx context.Context, name, trackName string) bool {
	return p.link.Load().RefreshTrack(ctx, name, trackName)
}

// QueryPublication implements litedriver.ExternalLink.
func (p *externalPeer) QueryPublication(ctx context.Context, name string) (publicationID uint64, err error) {
	return p.link.Load().QueryPublication(ctx, name)
}

func (p *externalPeer) handleSubscribe(stream transport.Stream, request v1.Subscribe) {
	switch link := p.link.Load(); {
	case link == nil:
		transport.ResetStream(stream, transport.CodeNotFound)
	case strings.HasPrefix(request.Track, external.ReservedPrefix) && !lite.IsMediaTrack(request.Track):
		link.HandleSubscribe(stream, request)
	case link.IsExportSuperseded(request.Broadcast):
		transport.ResetStream(stream, transport.EncodeStreamCode(transport.CodeNoRoute))
	default:
		p.media.AddSubscribe(stream, request)
	}
}

func (p *externalPeer) readReceiveStream(stream transport.ReceiveStream, streamType uint64) func() {
	link := p.link.Load()
	if streamType != v1.StreamGroup || link == nil {
		return nil
	}
	header, readGroup := p.readGroupHeader(stream)
	if readGroup == nil {
		return nil
	}
	return func() {
		if !link.HandleGroup(stream, header) {
			readGroup()
		}
	}
}

func (p *externalPeer) describePeerLocked() admin.Peer {
	link := p.link.Load()
	session, statistics := p.peerSession.GetStatistics(), link.GetStatisticsLocked()
	cost, isBackup := p.relay.policy.GetLinkPolicy(p.peerName)
	return admin.Peer{
		Name:           p.peerName,
		ID:             link.PeerID,
		Address:        p.session.GetRemoteAddress().String(),
		Protocol:       config.ProtocolV1,
		State:          admin.PeerUp,
		External:       true,
		Cost:           cost,
		Backup:         isBackup,
		RTT:            session.SmoothedRoundTrip,
		ClaimsReceived: statistics.Claims.Received,
		ClaimsSelected: statistics.Claims.Selected,
		ClaimsExported: statistics.Claims.Exported,
		Sent: admin.Traffic{
			AnnounceMessages: statistics.SentMessageCount, StreamBytes: statistics.SentBytes,
			QUICBytes: session.BytesSent, QUICPackets: session.PacketsSent,
		},
		Received: admin.Traffic{
			AnnounceMessages: statistics.ReceivedMessageCount, StreamBytes: statistics.ReceivedBytes,
			QUICBytes: session.BytesReceived, QUICPackets: session.PacketsReceived,
		},
		LostPackets: session.PacketsLost,
	}
}
