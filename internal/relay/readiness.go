package relay

import (
	"maps"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

const (
	// unreachableTimeout is how long after its start a relay waits for the link of a configured peer, or for any peer to dial it.
	unreachableTimeout = 2 * time.Second
	// synchronizationTimeout is how long it waits for the tables of linked peers.
	synchronizationTimeout = 10 * time.Second

	// quietTickBytes is above the ordinary churn of one tick, and below a table transfer's.
	quietTickBytes = 8 << 10
	quietTickCount = 2
)

// synchronization finds the end of a peer's initial table, which v1 does not mark: the peer
// has had a round trip to answer, and its heartbeats arrive while its announce stream is quiet.
type synchronization struct {
	hasTickHeartbeat bool
	tickBytes        int
	quietTickCount   int
	duration         time.Duration
}

// handleTick does not count a tick without a heartbeat, in which the peer may have had no CPU time.
func (s *synchronization) handleTick(roundTrip time.Duration, isPeerBusy bool) {
	if !s.isComplete() {
		s.duration += timing.Tick
		if s.tickBytes > quietTickBytes || isPeerBusy || s.duration < 2*roundTrip { // The first round trip negotiates.
			s.quietTickCount = 0
		} else if s.hasTickHeartbeat {
			s.quietTickCount++
		}
	}
	s.hasTickHeartbeat, s.tickBytes = false, 0
}

func (s *synchronization) isComplete() bool {
	return s.quietTickCount >= quietTickCount || s.duration >= synchronizationTimeout
}

// updateSynchronizationLocked runs at each tick. A relay that has been isolated needs a table again.
func (r *Relay) updateSynchronizationLocked(now time.Duration) {
	if r.hasBecomeIsolatedLocked() {
		r.isSynchronized, r.isolatedAt = false, now
		for _, p := range r.peers {
			p.synchronization = synchronization{}
		}
	}
	r.isSynchronized = r.isSynchronized || r.isSynchronizedLocked(now)
}

// isSynchronizedLocked reports whether the relay has a peer's table, and waits for no other.
func (r *Relay) isSynchronizedLocked(now time.Duration) bool {
	for _, d := range r.dialers {
		if r.peers[d.peerID] == nil && !d.isOwnAddress && now < unreachableTimeout {
			return false
		}
	}
	completeCount := 0
	for _, p := range r.peers {
		if p.synchronization.isComplete() {
			completeCount++
		}
	}
	return completeCount > 0 && (completeCount == len(r.peers) && !r.node.Table.IsReceivingTable() || now-r.isolatedAt >= synchronizationTimeout)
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
	isSynchronizing := !r.isSynchronized && (len(r.peers) > 0 || time.Since(r.startTime) < unreachableTimeout)
	switch {
	case r.health.isStopping || r.isDraining:
		return admin.StateDraining
	case r.health.isCordoned:
		return admin.StateCordoned
	case slices.ContainsFunc(slices.Collect(maps.Values(r.getCertificateExpiries())), isExpired):
		return admin.StateCertificateExpired
	case r.hasBecomeIsolatedLocked(), r.isIsolatedLocked() && !isSynchronizing:
		return admin.StateIsolated
	case isSynchronizing:
		return admin.StateSynchronizing
	case r.clientListener.IsShortOfMemory():
		return admin.StateShortOfMemory
	}
	return admin.StateReady
}

// hasBecomeIsolatedLocked reports whether the relay is isolated after having had a table.
func (r *Relay) hasBecomeIsolatedLocked() bool {
	return (r.isSynchronized || r.isolatedAt > 0) && r.isIsolatedLocked()
}

// isIsolatedLocked reports whether the relay has peers, of which none is up.
func (r *Relay) isIsolatedLocked() bool {
	for _, p := range r.peers {
		if p.getStateLocked() == admin.PeerUp {
			return false
		}
	}
	return len(r.externalPeers) == 0 && (len(r.peers) > 0 || len(r.appendUnlinkedPeersLocked(nil)) > 0)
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
