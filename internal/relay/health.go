package relay

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

// health is what the relay knows about its own state for the operator. Relay.mutex guards it.
type health struct {
	isCordoned  bool
	hasHadTable bool
	// joiningPeers is nil unless the relay was ready alone, and no peer has brought a table since. It has the peers that have reported none.
	joiningPeers map[uint64]bool
	// lacksDocument and lacksKeys are those of source.State, and linkingSince is when the relay first had its list of peers.
	lacksDocument atomic.Bool
	lacksKeys     bool
	linkingSince  time.Duration
	// hasPlannedLinks is source.State.HasLinks.
	hasPlannedLinks bool
	// isStopping is set for the whole drain, and Relay.isDraining only once the clients have had their time.
	isStopping   bool
	drainTimeout time.Duration
	// drainTimeoutChange wakes a drain after a reload. The field never changes, so it needs no mutex.
	drainTimeoutChange chan struct{}
	publicAddress      string
	// destinations is where the drain sends clients. It is nil before that, and needs no mutex.
	destinations atomic.Pointer[[]control.Destination]
	// lostPeers holds, by name, the peers that had dialed this relay and whose session has ended since the last reload.
	lostPeers         map[string]lostPeer
	failedReloadCount uint64
	// unsupportedSessionCount counts the peer sessions that ended with link.ErrUnsupportedRelease.
	unsupportedSessionCount uint64
	hasReloadFailed         bool
}

// lostPeer is a peer without a session. Unless it has closed that itself it may still run, so an isolated relay keeps it at a reload.
type lostPeer struct {
	admin.Peer
	hasClosed bool
	lostAt    time.Duration
}

// lostPeerRetention lets the alert for a crashed peer fire, and then resolve, since its replacement may have another name.
const lostPeerRetention = 15 * time.Minute

func newHealth(settings config.Settings) health {
	return health{
		drainTimeout: time.Duration(settings.DrainTimeout), drainTimeoutChange: make(chan struct{}, 1),
		publicAddress: settings.PublicAddress, lostPeers: map[string]lostPeer{},
	}
}

// SetCordoned implements admin.Controller.
func (r *Relay) SetCordoned(isCordoned bool) error {
	r.mutex.Lock()
	isStopping := r.health.isStopping
	if !isStopping {
		r.health.isCordoned = isCordoned
		r.updateCordonLocked()
	}
	r.mutex.Unlock()
	if isStopping {
		return errors.New("the relay is draining, which cannot be undone")
	}
	r.logger.Info("cordon changed", "cordoned", isCordoned)
	return nil
}

func (r *Relay) updateCordonLocked() {
	h := &r.health
	r.clientListener.SetCordoned(h.isCordoned || h.isStopping || h.lacksDocument.Load() || h.lacksKeys)
}

// ReloadFrom calls Reload with the result of loadSettings, and records the outcome for the admin interface.
func (r *Relay) ReloadFrom(loadSettings func() (config.Settings, error)) (config.Settings, error) {
	settings, err := loadSettings()
	if err == nil {
		err = r.Reload(settings)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.health.hasReloadFailed = err != nil; err != nil {
		r.health.failedReloadCount++
	} else {
		r.health.drainTimeout, r.health.publicAddress = time.Duration(settings.DrainTimeout), settings.PublicAddress
		if r.health.isStopping && len(r.health.drainTimeoutChange) == 0 {
			r.health.drainTimeoutChange <- struct{}{}
		}
		isIsolated := r.isIsolatedLocked()
		maps.DeleteFunc(r.health.lostPeers, func(_ string, lost lostPeer) bool { return lost.hasClosed || !isIsolated })
	}
	return settings, err
}

// recordPeerLossLocked keeps a peer that had dialed this relay in the list of peers, unless one side has removed the link.
func (r *Relay) recordPeerLossLocked(p *peer) {
	cause := context.Cause(p.session.Context())
	closure, isClosure := errors.AsType[*transport.Error](cause)
	hasClosed := isClosure && closure.IsRemote && closure.Code == transport.CodeClosed || p.isDraining // The packet of a close can be lost.
	// A peer that this relay has dialed can have an entry from an earlier session in the other direction.
	if isClosure && closure.Reason == reasonPeerRemoved || hasClosed && p.peerSession.IsDialer() {
		delete(r.health.lostPeers, p.peerName)
	} else if !p.peerSession.IsDialer() {
		now := r.node.Table.GetTime()
		r.health.lostPeers[p.peerName] = lostPeer{hasClosed: hasClosed, lostAt: now, Peer: admin.Peer{
			Name: p.peerName, ID: p.id, Address: p.session.GetRemoteAddress().String(), State: admin.PeerDown, LastError: cause.Error(),
		}}
		r.forgetLostPeersLocked(now)
	}
}

// forgetLostPeersLocked also runs at each tick. An isolated relay keeps them all, or it would be ready without a link.
// If it lists only itself, it is the whole fleet once the others have closed their sessions.
func (r *Relay) forgetLostPeersLocked(now time.Duration) {
	if len(r.health.lostPeers) == 0 {
		return
	}
	dialers := slices.Collect(r.iterateDialers)
	if len(dialers) > 0 && !slices.ContainsFunc(dialers, func(d *dialer) bool { return !d.isOwnAddress }) {
		maps.DeleteFunc(r.health.lostPeers, func(_ string, lost lostPeer) bool { return lost.hasClosed })
	}
	if !r.isIsolatedLocked() {
		maps.DeleteFunc(r.health.lostPeers, func(_ string, lost lostPeer) bool {
			// One that runs reports the link itself if it still needs that. After a restart it may prefer other addresses of a name.
			isRunning := now-lost.lostAt >= timing.Lease && r.node.Table.FindParentOwner(lost.ID) != nil
			return lost.hasClosed || isRunning || now-lost.lostAt >= lostPeerRetention
		})
	}
}

// reasonPeerRemoved is the reason with which every build closes the session of a peer that it no longer lists.
const reasonPeerRemoved = "the peer was removed from the configuration"
