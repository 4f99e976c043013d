package relay

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/link"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/peerquic"
	"github.com/relaymesh/relaymesh/internal/wait"
)

// configurationBackoff follows a failure that only an operator can correct.
const configurationBackoff = 5 * time.Second

// dialer keeps a link to the relay at one address of a peerEntry.
type dialer struct {
	relay     *Relay
	address   string
	cancel    context.CancelFunc
	wakeUp    chan struct{}
	startTime time.Time

	// The fields below are guarded by Relay.mutex.
	peerName  string
	peerID    uint64 // 0 until a session reveals it.
	lastError string
	// isOwnAddress marks this relay's entry in a list that all relays share.
	isOwnAddress bool
	// isSelected is set by selectMembersLocked.
	isSelected bool
	// isAbsent is set if the last dial was told that the host name or the port does not exist.
	isAbsent bool
	// remoteAddress is where the last dial found that peer. It is invalid once address no longer resolves to it.
	remoteAddress netip.AddrPort
	// confirmedLink is the peer's link if that is known to lead to the relay at address. A link
	// from elsewhere needs a dial to show that, since address may have passed to another relay.
	confirmedLink *peer
}

func (r *Relay) startDialerLocked(entry *peerEntry, address string) *dialer {
	ctx, cancel := context.WithCancel(entry.ctx)
	d := &dialer{relay: r, address: address, cancel: cancel, wakeUp: make(chan struct{}, 1), startTime: time.Now()}
	entry.dialers[address] = d
	for _, p := range r.peers {
		d.identifyPeerLocked(p)
	}
	go func() {
		if entry.firstResolution != nil {
			select {
			case <-entry.firstResolution:
			case <-time.After(firstResolutionWait):
			}
		}
		d.maintainLink(ctx)
	}()
	return d
}

func (p *peer) isAtAddressLocked(d *dialer) bool {
	remoteAddress := p.session.GetRemoteAddress().String()
	return d.address == remoteAddress || d.remoteAddress.String() == remoteAddress
}

func (r *Relay) identifyDialerLocked(p *peer) {
	for d := range r.iterateDialers {
		d.identifyPeerLocked(p)
	}
}

// identifyPeerLocked spares a handshake: a relay dials from the address on which it listens.
func (d *dialer) identifyPeerLocked(p *peer) {
	if p.isAtAddressLocked(d) {
		d.peerName, d.peerID, d.confirmedLink, d.isOwnAddress = p.peerName, p.id, p, false
		d.notifyChange()
	}
}

func (r *Relay) wakeDialersLocked(peerID uint64) {
	for d := range r.iterateDialers {
		if d.peerID == peerID {
			d.notifyChange()
		}
	}
}

// notifyChange makes the dialer check whether it needs a session.
func (d *dialer) notifyChange() {
	select {
	case d.wakeUp <- struct{}{}:
	default:
	}
}

func (d *dialer) needsSession() bool {
	d.relay.lockAndAdvance()
	defer d.relay.mutex.Unlock()
	current := d.relay.peers[d.peerID]
	return current == nil || current != d.confirmedLink || current.link.NeedsRedial()
}

func (d *dialer) maintainLink(ctx context.Context) {
	failureCount := 0
	for d.waitUntilNeeded(ctx) {
		startTime := time.Now()
		err := d.runSession(ctx)
		closure, isClosure := errors.AsType[*transport.Error](err)
		switch {
		case errors.Is(err, peerquic.ErrSameIdentity), peerquic.IsOwnAddress(err):
			sleepWithJitter(ctx, configurationBackoff)
		case time.Since(startTime) >= link.StableAge:
			failureCount = 0
		case isClosure && closure.Code == transport.CodeProtocolViolation:
			sleepWithJitter(ctx, configurationBackoff)
		default:
			failureCount++
			sleepWithJitter(ctx, link.GetRedialBackoff(failureCount))
		}
	}
}

// runSession dials once. If that yields a link, it returns when another is needed.
func (d *dialer) runSession(ctx context.Context) error {
	session, err := d.dialAddress(ctx)
	if session == nil {
		if ctx.Err() == nil && err != nil && d.recordError(err) {
			d.relay.logLimited("dialing a peer failed", "address", d.address, "error", err)
		}
		return err
	}
	if !d.commitSession(session) || !d.waitUntilNeeded(ctx) {
		return nil
	}
	if err = context.Cause(session.Context()); err != nil {
		d.recordError(err)
	}
	return err
}

// waitUntilNeeded returns false when ctx is done.
func (d *dialer) waitUntilNeeded(ctx context.Context) bool {
	for ctx.Err() == nil && !d.needsSession() {
		select {
		case <-d.wakeUp:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// dialAddress runs one handshake, whose retransmissions cost a busy peer nothing, where further
// handshakes would add to its backlog. Both results are nil if a link appears meanwhile.
func (d *dialer) dialAddress(ctx context.Context) (transport.PeerSession, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var session transport.PeerSession
	result := make(chan error)
	go func() {
		var err error
		session, err = d.relay.peerEndpoint.Dial(ctx, d.address)
		result <- err
	}()
	for {
		select {
		case err := <-result:
			if ctx.Err() != nil {
				err = nil
			}
			return session, err
		case <-d.wakeUp:
			if !d.needsSession() {
				cancel()
			}
		}
	}
}

func (d *dialer) commitSession(session transport.PeerSession) bool {
	p := d.relay.newPeer(session)
	d.relay.mutex.Lock()
	d.peerName, d.peerID, d.confirmedLink, d.isOwnAddress = p.peerName, p.id, d.relay.peers[p.id], false
	d.remoteAddress = session.GetRemoteAddress().(*net.UDPAddr).AddrPort()
	d.relay.mutex.Unlock()
	return d.relay.commitDialedPeer(p)
}

// recordError reports whether err is a failure that differs from the previous one.
func (d *dialer) recordError(err error) (isNew bool) {
	d.relay.mutex.Lock()
	defer d.relay.mutex.Unlock()
	isNew, d.lastError = d.lastError != err.Error(), err.Error()
	d.isOwnAddress = peerquic.IsOwnAddress(err)
	lookup, isLookupError := errors.AsType[*net.DNSError](err)
	d.isAbsent = isLookupError && lookup.IsNotFound || peerquic.IsPortClosed(err)
	return isNew && !d.isOwnAddress
}

func sleepWithJitter(ctx context.Context, maxDuration time.Duration) {
	wait.Sleep(ctx, maxDuration/2+rand.N(maxDuration/2))
}
