package relay

import (
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

// unreachableTimeout is how long after its start a relay waits for the link of a configured peer, or for any peer to dial it.
const unreachableTimeout = 2 * time.Second

// updateSynchronizationLocked runs at each tick. A relay that has been isolated needs a table again.
func (r *Relay) updateSynchronizationLocked(now time.Duration) {
	r.updateSolitaryReadinessLocked()
	if r.health.hasHadTable = r.health.hasHadTable || r.node.HasTable(); r.hasBecomeIsolatedLocked() {
		r.node.HandleIsolation()
		return
	}
	isExpectingLinks := r.health.lacksDocument.Load()
	for d := range r.iterateDialers {
		isExpectingLinks = isExpectingLinks || now-r.health.linkingSince < unreachableTimeout && r.peers[d.peerID] == nil && !d.isOwnAddress
	}
	r.node.SetExpectingLinks(isExpectingLinks)
}

// updateSolitaryReadinessLocked keeps a relay that was ready alone in service while relays without a table join it.
func (r *Relay) updateSolitaryReadinessLocked() {
	h := &r.health
	if len(r.peers) == 0 {
		if h.joiningPeers = nil; r.getTableStateLocked() == admin.StateReady {
			h.joiningPeers = map[uint64]bool{}
		}
		return
	}
	if r.node.HasTable() {
		h.joiningPeers = nil
	}
	for id, p := range r.peers {
		switch report := p.link.GetTableReport(); {
		case h.joiningPeers == nil:
			return
		case report == control.TableComplete && !h.joiningPeers[id]:
			h.joiningPeers = nil // The peer brings a table.
		case report != control.TableUnreported:
			h.joiningPeers[id] = true
		}
	}
}

// HasStarted reports whether the relay has its sources, and the table unless none of the relays that it dials exists.
// The first relay of a fleet would otherwise wait for those that are started after it.
func (r *Relay) HasStarted() bool {
	r.lockAndAdvance()
	defer r.mutex.Unlock()
	state := r.getTableStateLocked()
	return !r.health.lacksKeys && (state == admin.StateReady || state == admin.StateIsolated && len(r.peers) == 0 && !r.canDialRelayLocked())
}

// canDialRelayLocked is false if each listed peer is this relay, or has an unknown name or a closed port.
func (r *Relay) canDialRelayLocked() bool {
	return slices.ContainsFunc(slices.Collect(r.iterateDialers), func(d *dialer) bool { return !d.isOwnAddress && !d.isAbsent })
}

// GetState returns the state that /readyz reports.
func (r *Relay) GetState() admin.State {
	r.lockAndAdvance()
	defer r.mutex.Unlock()
	return r.getStateLocked()
}

// getStateLocked returns the first reason why the relay should get no new clients, or admin.StateReady.
func (r *Relay) getStateLocked() admin.State {
	isExpired := func(expiry time.Time) bool { return time.Now().After(expiry) }
	switch {
	case r.health.isStopping || r.isDraining:
		return admin.StateDraining
	case r.health.isCordoned:
		return admin.StateCordoned
	case slices.ContainsFunc(slices.Collect(maps.Values(r.getCertificateExpiries())), isExpired):
		return admin.StateCertificateExpired
	case r.health.lacksKeys:
		return admin.StateAwaitingSource
	}
	state := r.getTableStateLocked()
	if state == admin.StateReady && r.clientListener.IsShortOfMemory() {
		return admin.StateShortOfMemory
	}
	return state
}

// getTableStateLocked returns why the relay lacks the table, or admin.StateReady.
func (r *Relay) getTableStateLocked() admin.State {
	switch {
	case r.health.lacksDocument.Load():
		return admin.StateAwaitingSource
	case r.health.joiningPeers != nil && len(r.peers) > 0 && !r.hasOnlySuspendedPeersLocked():
	case r.hasBecomeIsolatedLocked(), r.isIsolatedLocked() && !r.hasJustStartedLocked() && !r.isFirstOfFleetLocked():
		return admin.StateIsolated
	case r.isSynchronizingLocked():
		return admin.StateSynchronizing
	}
	return admin.StateReady
}

func (r *Relay) hasOnlySuspendedPeersLocked() bool {
	return !slices.ContainsFunc(slices.Collect(maps.Values(r.peers)), func(p *peer) bool { return !p.link.IsSuspended() })
}

// isSynchronizingLocked reports whether the relay expects names that it does not announce yet.
func (r *Relay) isSynchronizingLocked() bool {
	return !r.node.HasTable() && !r.hasBecomeIsolatedLocked() && (len(r.peers) > 0 || r.hasJustStartedLocked())
}

func (r *Relay) hasJustStartedLocked() bool {
	return r.health.lacksDocument.Load() || r.node.Table.GetTime()-r.health.linkingSince < unreachableTimeout
}

// hasBecomeIsolatedLocked reports whether the relay is isolated after having had a table.
func (r *Relay) hasBecomeIsolatedLocked() bool {
	return r.health.hasHadTable && r.isIsolatedLocked()
}

// isIsolatedLocked reports whether the relay has peers, or a source with links between others, and no peer is up.
func (r *Relay) isIsolatedLocked() bool {
	for _, p := range r.peers {
		if p.getStateLocked() == admin.PeerUp {
			return false
		}
	}
	expectsInboundPeer := r.health.hasPlannedLinks && len(r.peerEntries.entries) == 0
	return len(r.externalPeers) == 0 && (len(r.peers) > 0 || expectsInboundPeer || len(r.appendUnlinkedPeersLocked(nil)) > 0)
}

// isFirstOfFleetLocked reports whether the relay is in its own list of peers, and no other relay of that list exists.
// A silent address may be behind a partition, and a relay that lists only others depends on them.
func (r *Relay) isFirstOfFleetLocked() bool {
	isListed := false
	for d := range r.iterateDialers {
		// Kubernetes gives a pod its DNS record only once it is ready.
		host, _, _ := net.SplitHostPort(d.address)
		isListed = isListed || d.isOwnAddress || strings.HasPrefix(host+".", r.initialSettings.Name+".")
	}
	return isListed && !r.canDialRelayLocked() && len(r.peers)+len(r.health.lostPeers) == 0
}

// getCertificateExpiries returns when each certificate in use expires, by the key of its setting.
func (r *Relay) getCertificateExpiries() map[string]time.Time {
	keys := r.keyMaterial.Load()
	expiries := map[string]time.Time{"tls-cert": keys.Credentials.Expiry}
	if !keys.PublicExpiry.IsZero() {
		expiries["public-cert"] = keys.PublicExpiry
	}
	return expiries
}
