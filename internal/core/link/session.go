package link

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Two relays keep one session, by these rules, which the relay and the simulation share:
//
//  1. The dialer commits to a session by opening its streams. It does so only if it
//     has no link to that peer, or one that has fallen silent.
//  2. The acceptor takes a committed session at once, in place of any link it has:
//     the dialer has restarted or given that link up.
//  3. The exception is a simultaneous dial, which the relay with the lower ID wins.
//     That relay holds the other's session while its own is new, and the other,
//     following rule 2, closes it. A session on which no frame has arrived stays new, even
//     if it is suspended: the other may yet take it, and both sessions would be closed.
const (
	// SimultaneousDialWindow is how long a link is new. It exceeds the time after which a dead link is suspended.
	SimultaneousDialWindow = 1500 * time.Millisecond
	// ResumptionWait, with a round trip, is how long a dialer observes a silent link before it commits to a new
	// session. A peer that was paused answers the handshake before its old link resumes.
	ResumptionWait = 600 * time.Millisecond
	// StableAge is the age of a session after which the next dial needs no backoff.
	StableAge = time.Second

	redialSilence    = 2 * time.Second
	minRedialBackoff = 25 * time.Millisecond
	maxRedialBackoff = 500 * time.Millisecond
)

// GetRedialBackoff returns the longest wait after failureCount dials or sessions in a row, from 1, that ended within StableAge.
func GetRedialBackoff(failureCount int) time.Duration {
	return min(minRedialBackoff<<min(failureCount-1, 8), maxRedialBackoff)
}

// GetHoldTimeout returns how long rule 3 holds a session. That allows two retransmissions of the winner's last handshake flight.
func GetHoldTimeout(roundTrip time.Duration) time.Duration {
	return SimultaneousDialWindow + 3*roundTrip
}

// NeedsRedial reports whether one direction has been silent for so long that the peer is dialed beside the link.
func (l *Link) NeedsRedial() bool {
	return l.isSuspended && l.clock.Now-min(l.config.Transport.GetLastAcknowledgement(), l.heartbeatAt) >= redialSilence
}

// WinsSimultaneousDial reports whether rule 3 prefers the link to a session that the peer has dialed.
func (l *Link) WinsSimultaneousDial(isDialer bool) bool {
	return isDialer && l.table.GetRelayID() < l.config.PeerID && (l.peer == nil || !l.isSuspended && l.GetAge() < SimultaneousDialWindow)
}

// GetAge returns the time since the link was added.
func (l *Link) GetAge() timing.Time { return l.clock.Now - l.createdAt }
