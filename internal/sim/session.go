package sim

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/core/link"
)

// This file opens and replaces sessions by the rules of internal/core/link/session.go, as the relay does.

// dialBothLabel is the label of a mark which makes both ends of each link dial, from the start.
const dialBothLabel = "dial-both"

// The first retransmission of a handshake, and the period of the later ones.
const firstHelloInterval, helloInterval = 200 * time.Millisecond, 400 * time.Millisecond

// dialer keeps a session from one side of a peering.
type dialer struct {
	*peering
	side    int
	process *process // The one whose handshake is in progress, or nil.
	// dialed has completed its handshake, and waits for the current session to resume or close.
	dialed *connection
	// dialCount numbers the handshakes, so that packets of an abandoned one are ignored.
	dialCount    int
	helloCount   int
	failureCount int // Of the latest sessions that ended within link.StableAge.
}

// startDial begins a handshake unless one is in progress. It accepts nil.
func (d *dialer) startDial() {
	if d == nil {
		return
	}
	if latest := d.relays[d.side].latest; latest != d.process && !latest.isDraining {
		d.process, d.dialed, d.helloCount = latest, nil, 0
		d.dialCount++
		d.sendHello()
	}
}

func (d *dialer) isAwaitingReply(dialNumber int) bool {
	return dialNumber == d.dialCount && d.process != nil && d.dialed == nil
}

func (d *dialer) handleEvent(received event) {
	switch {
	case received.kind == eventRedial && d.connections[d.side] != nil:
	case received.kind == eventRedial && d.dialed != nil:
		d.commitDial(d.dialed)
	case received.kind == eventRedial:
		d.startDial()
	case !d.isAwaitingReply(received.value):
	case received.kind == eventDial:
		d.sendHello()
	default:
		d.answerHello(received.process)
	}
}

func (d *dialer) sendHello() {
	s := d.simulation
	if delay, isDelivered := d.paths[d.side].drawDelay(maxPacketBytes); isDelivered {
		s.queue.pushEvent(s.now+delay, event{kind: eventHello, target: d, process: d.relays[1-d.side].latest, value: d.dialCount})
	}
	interval := min(firstHelloInterval<<min(d.helloCount, 1), helloInterval)
	d.helloCount++
	s.queue.pushEvent(s.now+interval, event{kind: eventDial, target: d, process: d.process, value: d.dialCount})
}

func (d *dialer) answerHello(acceptor *process) {
	if acceptor.isDraining {
		return
	}
	accepted := connection{
		process: acceptor, side: 1 - d.side, path: &d.paths[1-d.side], dialNumber: d.dialCount,
		isV1: d.process.isV1 || acceptor.isV1,
	}
	dialed := accepted
	dialed.process, dialed.side, dialed.path, dialed.isDialer = d.process, d.side, &d.paths[d.side], true
	dialed.remote, accepted.remote = &accepted, &dialed
	accepted.sendToRemote(event{kind: eventHelloReply}, maxPacketBytes, 0)
}

func (d *dialer) handleHelloReply(dialed *connection) {
	if !d.isAwaitingReply(dialed.dialNumber) {
		return
	}
	if d.dialed = dialed; d.connections[d.side] == nil {
		d.commitDial(dialed)
	} else {
		dialed.process.scheduleEvent(link.ResumptionWait+dialed.GetMinRoundTrip(), eventCommit, dialed)
	}
}

// commitDial makes dialed the dialer's session, unless the current one works.
func (d *dialer) commitDial(dialed *connection) {
	if d.dialed != dialed {
		return
	}
	d.process, d.dialed = nil, nil
	if current := d.findConnection(dialed); !dialed.process.isDraining && (current == nil || current.link.NeedsRedial()) {
		d.simulation.SessionCount++
		d.attachLink(dialed)
	}
}

// findConnection returns the connection that has a link on the side of candidate, after any timeout that is due.
func (p *peering) findConnection(candidate *connection) *connection {
	candidate.process.advanceClock()
	return p.connections[candidate.side]
}

// acceptConnection handles the dialer's last handshake packet.
func (p *peering) acceptConnection(accepted *connection) {
	switch current := p.findConnection(accepted); {
	case accepted.process.isDraining || current != nil && !current.isDialer && current.dialNumber > accepted.dialNumber:
		accepted.isClosed = true
	case current != nil && current.link.WinsSimultaneousDial(current.isDialer):
		accepted.isHeld, p.held[accepted.side] = true, accepted
		accepted.process.scheduleEvent(link.GetHoldTimeout(accepted.GetMinRoundTrip()), eventHoldTimeout, accepted)
	default:
		p.attachLink(accepted)
	}
}

// releaseHeld ends the wait of a connection that has lost a simultaneous dial. It replaces only a link that does not work.
func (p *peering) releaseHeld(held *connection) {
	if !held.isHeld || held.isClosed {
		return
	}
	held.isHeld = false
	if current := p.findConnection(held); !held.process.isDraining && (current == nil || current.link.IsSuspended()) {
		p.attachLink(held)
	} else {
		held.closeConnection()
	}
}

// attachLink replaces the session of attached's side.
func (p *peering) attachLink(attached *connection) {
	previous := p.connections[attached.side]
	if p.connections[attached.side] = attached; previous != nil {
		previous.closeConnection()
	}
	attached.lastAcknowledgement, attached.attachedAt = attached.process.getLocalTime(), p.simulation.now
	// This empty segment is the end of the handshake, and this side's requests.
	attached.sendSegment(announceStream, 0, 0)
	attached.link = attached.process.core.addLink(attached)
	attached.resumeStreams()
	p.recordSession()
}

func (p *peering) handleDisconnection(closed *connection) {
	if p.connections[closed.side] != closed {
		return
	}
	if p.connections[closed.side] = nil; p.held[closed.side] != nil {
		closed.process.scheduleEvent(0, eventHoldTimeout, p.held[closed.side])
		p.held[closed.side] = nil
	}
	p.recordSession()
	if d := p.dialers[closed.side]; d != nil {
		closed.process.scheduleEvent(d.drawRedialDelay(closed), eventRedial, d)
	}
}

func (d *dialer) drawRedialDelay(closed *connection) time.Duration {
	if d.dialed != nil || !closed.isDialer || d.simulation.now-closed.attachedAt >= link.StableAge {
		d.failureCount = 0
		return 0
	}
	d.failureCount++
	backoff := link.GetRedialBackoff(d.failureCount)
	return closed.path.drawDuration(backoff/2, backoff)
}

// superviseSession runs at each tick. It dials beside a silent link, and stops once the link works.
func (p *peering) superviseSession(side int) {
	switch current, d := p.connections[side], p.dialers[side]; {
	case current == nil || d == nil:
	case current.link.NeedsRedial():
		d.startDial()
	case d.dialed == nil:
		d.process = nil
	}
}

// handleExit forgets the sessions and the handshake of a side whose process has exited.
func (p *peering) handleExit(side int) {
	if current := p.connections[side]; current != nil {
		current.isClosed = true
	}
	if p.connections[side], p.held[side] = nil, nil; p.dialers[side] != nil {
		p.dialers[side].process, p.dialers[side].dialed = nil, nil
	}
}
