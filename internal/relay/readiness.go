package relay

import (
	"maps"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
)

const (
	// unreachableTimeout is how long after its start a relay waits for a configured peer's link.
	unreachableTimeout = 2 * time.Second
	// synchronizationTimeout is how long it waits for the tables of linked peers.
	synchronizationTimeout = 10 * time.Second

	// quietTickBytes is above the ordinary churn of one tick, and below a table transfer's.
	quietTickBytes = 8 << 10
	quietTickCount = 2
)

// synchronization finds the end of a peer's initial table, which v1 does not mark:
// heartbeats arrive, and the announce stream has become quiet.
type synchronization struct {
	hasHeartbeat   bool
	tickBytes      int
	quietTickCount int
}

func (s *synchronization) handleTick() {
	if !s.isComplete() {
		s.quietTickCount++
		if !s.hasHeartbeat || s.tickBytes > quietTickBytes {
			s.quietTickCount = 0
		}
	}
	s.tickBytes = 0
}

func (s *synchronization) isComplete() bool { return s.quietTickCount >= quietTickCount }

// isSynchronizedLocked reports whether the relay has the table of each reachable configured peer.
func (r *Relay) isSynchronizedLocked(now time.Duration) bool {
	for _, d := range r.dialers {
		p := r.peers[d.peerID]
		if p == nil && !d.isOwnAddress && now < unreachableTimeout || p != nil && !p.synchronization.isComplete() && now < synchronizationTimeout {
			return false
		}
	}
	return true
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
	case !r.isSynchronized:
		return admin.StateSynchronizing
	case r.isIsolatedLocked():
		return admin.StateIsolated
	}
	return admin.StateReady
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
	own := r.credentials.GetCredentials()
	expiries := map[string]time.Time{"tls-cert": own.Expiry}
	if public := r.clientCertificate.Load().Leaf; !public.Equal(own.Certificate.Leaf) {
		expiries["public-cert"] = public.NotAfter
	}
	return expiries
}
