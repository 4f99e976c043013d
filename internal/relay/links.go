package relay

import (
	"context"
	"errors"
	"time"

	"github.com/relaymesh/relaymesh/internal/link"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// Two relays keep one session, by these rules:
//
//  1. The dialer commits to a session by opening its streams. It does so only if it
//     has no link to that peer, or one that has fallen silent.
//  2. The acceptor takes a committed session at once, in place of any link it has:
//     the dialer has restarted or given that link up.
//  3. The exception is a simultaneous dial, which the relay with the lower ID wins.
//     That relay holds the other's session while its own is new, and the other,
//     following rule 2, closes it. No table is sent on it.
const (
	// commitTimeout exceeds the time for which a dialer observes a silent link.
	commitTimeout = 10 * time.Second
	// simultaneousDialWindow is how long a link is new, and how long rule 3 holds a
	// session. It exceeds the time after which a dead link is suspended.
	simultaneousDialWindow = 1500 * time.Millisecond
	// redialSilence is the silence after which a suspended link is dialed in parallel.
	redialSilence = 2 * time.Second
	// resumptionWait, with a round trip, lets a working session send a heartbeat each way
	// and then retransmit the lost ones before it.
	resumptionWait = 600 * time.Millisecond

	reasonDuplicate = "another session links these relays"
)

func (r *Relay) acceptPeers() {
	for {
		session, err := r.peerEndpoint.Accept(context.Background())
		if err != nil {
			return
		}
		if r.isExternal(session) {
			go r.serveExternalPeer(session)
		} else {
			go r.serveAcceptedPeer(r.newPeer(session))
		}
	}
}

func (r *Relay) serveAcceptedPeer(p *peer) {
	ctx, cancel := context.WithTimeout(p.session.Context(), commitTimeout)
	defer cancel()
	var firstStream transport.Stream
	var firstReceiveStream transport.ReceiveStream
	var err error
	if p.isV1() {
		firstStream, err = p.session.AcceptStream(ctx)
	} else {
		firstReceiveStream, err = p.session.AcceptReceiveStream(ctx)
	}
	if err != nil {
		p.session.Close(transport.CodeTimeout, "the dialer opened no stream")
		return
	}
	isInstalled := r.installLink(p, func(current *peer, now time.Duration) (bool, time.Duration) {
		isWinning := current.peerSession.IsDialer() && r.id < p.id && !current.link.IsSuspended() &&
			(now-current.startTime < simultaneousDialWindow || !current.synchronization.hasHeartbeat)
		return !isWinning, simultaneousDialWindow
	}, func(current *peer, _ time.Duration) bool { return current.link.IsSuspended() })
	if isInstalled {
		p.serveLink(firstStream, firstReceiveStream)
	}
}

// commitDialedPeer reports whether p has become the link to its relay.
func (r *Relay) commitDialedPeer(p *peer) bool {
	p.writer.isUnconfirmed.Store(!p.isV1() && r.id > p.id)
	// A peer that was paused answers the handshake before its old link resumes.
	wait := resumptionWait + p.peerSession.GetStatistics().SmoothedRoundTrip
	isInstalled := r.installLink(p, func(*peer, time.Duration) (bool, time.Duration) {
		return false, wait
	}, (*peer).needsRedialLocked)
	if isInstalled {
		go p.serveLink(nil, nil)
	}
	return isInstalled
}

func (p *peer) needsRedialLocked(now time.Duration) bool {
	return p.link.IsSuspended() && p.getSilenceLocked(now) >= redialSilence
}

// installLink makes p the link to its relay, or closes it. If there is a current
// link, decide says whether to replace it at once, or how long to wait for its end.
// A link that outlasts the wait is replaced only if isDead.
func (r *Relay) installLink(
	p *peer,
	decide func(current *peer, now time.Duration) (isReplaced bool, wait time.Duration),
	isDead func(current *peer, now time.Duration) bool,
) bool {
	now := r.lockAndAdvance()
	current, isReplaced := r.peers[p.id], true
	if current != nil {
		var wait time.Duration
		if isReplaced, wait = decide(current, now); !isReplaced {
			r.mutex.Unlock()
			select {
			case <-current.session.Context().Done():
			case <-p.session.Context().Done():
			case <-time.After(wait):
			}
			now = r.lockAndAdvance()
			current = r.peers[p.id]
			isReplaced = current == nil || current.session.Context().Err() != nil || isDead(current, now)
		}
	}
	isDraining := r.isDraining
	isInstalled := isReplaced && !isDraining && p.session.Context().Err() == nil
	if isInstalled {
		if current != nil {
			r.removeLinkLocked(current)
			go current.session.Close(transport.CodeDuplicate, reasonDuplicate)
		}
		r.addLinkLocked(p, now)
	}
	r.mutex.Unlock()

	switch {
	case isInstalled:
		r.logger.Info("peer linked", "peer", p.peerName, "address", p.session.GetRemoteAddress().String(),
			"protocol", getProtocolName(p.session.GetProtocol()), "dialer", p.peerSession.IsDialer())
		context.AfterFunc(p.session.Context(), func() { r.handlePeerClosed(p) })
	case isDraining:
		p.session.Close(transport.CodeClosed, reasonDraining)
	default:
		p.session.Close(transport.CodeDuplicate, reasonDuplicate)
	}
	return isInstalled
}

func (r *Relay) addLinkLocked(p *peer, now time.Duration) {
	p.startTime, p.lastControlInput = now, now
	p.link = r.node.AddLink(link.Config{
		PeerID:                 p.id,
		IsV1:                   p.isV1(),
		Owner:                  &p.endpoint,
		Wake:                   p.writer.wakeWriter,
		GetLastAcknowledgement: p.getLastAcknowledgement,
		GetMinRoundTrip:        func() time.Duration { return p.peerSession.GetStatistics().MinRoundTrip },
	})
	r.peers[p.id] = p
	r.identifyDialerLocked(p)
}

func (r *Relay) removeLinkLocked(p *peer) {
	if p.link == nil {
		return
	}
	r.closedLinkSuspensions += p.link.GetStatistics().SuspensionCount
	r.node.RemoveLink(p.link)
	p.link = nil
	delete(r.peers, p.id)
	r.wakeDialersLocked(p.id)
}

func (r *Relay) handlePeerClosed(p *peer) {
	r.lockAndAdvance()
	r.removeLinkLocked(p)
	r.recordPeerLossLocked(p)
	r.mutex.Unlock()
	cause := context.Cause(p.session.Context())
	if closure, isClosure := errors.AsType[*transport.Error](cause); isClosure &&
		(closure.Code == transport.CodeClosed || closure.Code == transport.CodeDuplicate) {
		r.logger.Info("peer session closed", "peer", p.peerName, "cause", cause)
	} else {
		r.logLimited("peer session failed", "peer", p.peerName, "error", cause)
	}
}

// checkLinkLocked runs at each tick.
func (r *Relay) checkLinkLocked(p *peer, now time.Duration) {
	p.synchronization.handleTick()
	switch {
	case p.link.HasTimedOut():
		r.removeLinkLocked(p)
		go p.session.Close(transport.CodeTimeout, "the link has been suspended for too long")
	case p.needsRedialLocked(now):
		r.wakeDialersLocked(p.id)
	}
}
