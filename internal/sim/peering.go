package sim

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
	"github.com/relaymesh/relaymesh/internal/link"
)

// helloIntervals are QUIC's first retransmissions, and then the start of the next handshake.
var helloIntervals = []time.Duration{200 * time.Millisecond, 400 * time.Millisecond, link.HandshakeInterval*9/8 - 600*time.Millisecond}

// maxQueueDelay is the length of the queue in front of a path.
const maxQueueDelay = 200 * time.Millisecond

// path is one direction of a link.
type path struct {
	random
	trace.LinkProperties
	peering       *peering
	isCut         bool
	isStalled     [2]bool // By stream: the receiver does not read.
	isBlocked     bool    // The announce stream is stalled, and the sender has no flow control credit.
	isWithholding bool    // A stall has had an effect.

	idleAt time.Duration // When the last queued packet has been sent.

	acknowledgementDelay time.Duration
	splitProbability     [streamCount]float64
	announceLimit        int // Bytes per call of the release's AppendOutput.
	windowBytes          int // Of unacknowledged announce bytes.
}

// getTransmissionTime returns the time for which a packet occupies the path.
func (p *path) getTransmissionTime(payloadBytes int) time.Duration {
	return time.Duration(float64(8000*(payloadBytes+packetOverheadBytes)) / p.MbitPerSecond)
}

// getWindowBytes limits the unacknowledged announce bytes as an ideal congestion controller would: to half of the queue.
func (p *path) getWindowBytes() int {
	return min(p.windowBytes, int(p.MbitPerSecond*float64(2*p.Delay+maxQueueDelay/2)/8000))
}

// drawDelay queues a packet.
func (p *path) drawDelay(payloadBytes int) (delay time.Duration, isDelivered bool) {
	now := p.peering.simulation.now
	if p.idleAt-now > maxQueueDelay {
		return 0, false
	}
	p.idleAt = max(p.idleAt, now) + p.getTransmissionTime(payloadBytes)
	if p.isCut || p.drawBool(p.Loss) {
		return 0, false
	}
	return p.idleAt - now + p.Delay + p.drawDuration(0, p.Jitter), true
}

// peering is one link of the topology, and the sessions on it over time. Side 0 dials.
type peering struct {
	simulation  *simulation
	definition  trace.Link
	relays      [2]*relay
	paths       [2]path        // By sending side.
	connections [2]*connection // By side: the connection that has a link, or nil.
	// dialCount numbers the handshakes, so that packets of an abandoned one are ignored.
	dialCount    int
	helloCount   int
	failureCount int      // Of the latest sessions that ended within link.StableAge.
	dialer       *process // The process whose handshake is in progress, or nil.
	// dialed has completed its handshake, and waits for the current session to resume or close.
	dialed *connection
}

func (s *simulation) newPeering(definition trace.Link) *peering {
	p := &peering{simulation: s, definition: definition, relays: [2]*relay{s.relays[definition.A], s.relays[definition.B]}}
	source := newRandom(s.seed, "peering "+p.relays[0].name+" "+p.relays[1].name)
	if source.drawBool(0.5) {
		p.relays[0], p.relays[1] = p.relays[1], p.relays[0]
	}
	for side, sender := range p.relays {
		sender.peerings = append(sender.peerings, p)
		p.paths[side] = path{
			random: newRandom(source.Uint64(), "path"), LinkProperties: definition.LinkProperties, peering: p, idleAt: s.now,
			acknowledgementDelay: drawElement(source, 0, maxAcknowledgementDelay),
			splitProbability:     [streamCount]float64{drawElement(source, 0, 0.3, 0.6), drawElement(source, 0, 0, 0, 0.1)},
			announceLimit:        drawElement(source, 1, 64, 16<<10),
			windowBytes:          drawElement(source, len(s.names)<<11, 1<<20),
		}
		if path := &p.paths[side]; s.hasCPULimit { // Each packet has a cost, so they are as large as a relay makes them.
			path.splitProbability, path.announceLimit = [streamCount]float64{}, 16<<10
		}
	}
	return p
}

// getSide returns the side of the relay with that index in the trace.
func (p *peering) getSide(relayIndex int) int {
	if p.relays[0].index == relayIndex {
		return 0
	}
	return 1
}

// startDial begins a handshake unless one is in progress.
func (p *peering) startDial() {
	if dialer := p.relays[0].latest; dialer != p.dialer && !dialer.isDraining {
		p.dialer, p.dialed, p.helloCount = dialer, nil, 0
		p.dialCount++
		p.handleEvent(event{kind: eventDial, value: p.dialCount})
	}
}

func (p *peering) handleEvent(received event) {
	if received.kind == eventRedial {
		p.redialPeer()
		return
	}
	if received.value != p.dialCount || p.dialer == nil || p.dialed != nil {
		return
	}
	s, acceptor := p.simulation, p.relays[1].latest
	switch received.kind {
	case eventDial:
		if delay, isDelivered := p.paths[0].drawDelay(maxPacketBytes); isDelivered {
			s.queue.pushEvent(s.now+delay, event{kind: eventHello, target: p, process: acceptor, value: p.dialCount})
		}
		interval := helloIntervals[p.helloCount%len(helloIntervals)]
		p.helloCount++
		s.queue.pushEvent(s.now+interval, event{kind: eventDial, target: p, process: p.dialer, value: p.dialCount})
	case eventHello:
		if acceptor.isDraining {
			return
		}
		// The builds have no v2 in common.
		isV1 := p.dialer.isV1 || acceptor.isV1 || p.dialer.isRelease != acceptor.isRelease
		accepted := connection{
			process: acceptor, path: &p.paths[1], isV1: isV1, dialNumber: p.dialCount,
			defersAcknowledgements: !p.dialer.isRelease && !acceptor.isRelease,
		}
		dialed := accepted
		dialed.process, dialed.path, dialed.isOutputAllowed = p.dialer, &p.paths[0], !isV1 && p.dialer.isRelease
		dialed.remote, accepted.remote = &accepted, &dialed
		accepted.sendToRemote(event{kind: eventHelloReply}, maxPacketBytes, 0)
	}
}

func (p *peering) handleHelloReply(dialed *connection) {
	if dialed.dialNumber != p.dialCount || p.dialer == nil || p.dialed != nil {
		return
	}
	if p.dialed = dialed; p.connections[0] == nil {
		p.commitDial(dialed)
	} else {
		dialed.process.scheduleEvent(link.ResumptionWait+2*dialed.path.Delay, eventCommit, dialed)
	}
}

// commitDial makes dialed the dialer's session, unless the current one works again.
func (p *peering) commitDial(dialed *connection) {
	if p.dialed != dialed {
		return
	}
	p.dialer, p.dialed = nil, nil
	if current := p.connections[0]; !dialed.process.isDraining && (current == nil || current.needsRedial()) {
		p.simulation.SessionCount++
		p.attachLink(0, dialed)
	}
}

func (c *connection) needsRedial() bool {
	c.process.advanceClock()
	return c.link == nil || c.link.NeedsRedial()
}

// acceptConnection handles the dialer's last handshake packet.
func (p *peering) acceptConnection(accepted *connection) {
	if previous := p.connections[1]; accepted.process.isDraining || previous != nil && previous.dialNumber > accepted.dialNumber {
		accepted.isClosed = true
		return
	}
	p.attachLink(1, accepted)
}

// attachLink replaces that side's session.
func (p *peering) attachLink(side int, attached *connection) {
	previous := p.connections[side]
	p.connections[side] = attached
	if previous != nil {
		previous.closeConnection()
	}
	process := attached.process
	process.advanceClock()
	attached.lastAcknowledgement, attached.attachedAt = process.getLocalTime(), p.simulation.now
	// This empty segment is the end of the handshake, and this side's requests.
	attached.sendSegment(announceStream, 0, 0)
	attached.link = process.core.addLink(attached)
	attached.handleWritable()
}

func (p *peering) handleDisconnection(closed *connection) {
	side := slices.Index(p.connections[:], closed)
	if side < 0 {
		return
	}
	if p.connections[side] = nil; side == 0 {
		closed.process.scheduleEvent(p.getRedialDelay(closed), eventRedial, p)
	}
}

func (p *peering) getRedialDelay(closed *connection) time.Duration {
	if p.dialed != nil || p.simulation.now-closed.attachedAt >= link.StableAge {
		p.failureCount = 0
		return 0
	}
	p.failureCount++
	backoff := link.GetRedialBackoff(p.failureCount)
	return closed.path.drawDuration(backoff/2, backoff)
}

func (p *peering) redialPeer() {
	switch {
	case p.connections[0] != nil:
	case p.dialed != nil:
		p.commitDial(p.dialed)
	default:
		p.startDial()
	}
}

// superviseSession redials beside a suspended link.
func (p *peering) superviseSession(side int) {
	switch current := p.connections[side]; {
	case current == nil || side == 1:
	case current.link.NeedsRedial():
		p.startDial()
	case p.dialed == nil:
		p.dialer = nil
	}
}

func (p *peering) applyFault(applied fault) {
	side := p.getSide(applied.from)
	path, sender, receiver := &p.paths[side], p.connections[side], p.connections[1-side]
	switch applied.faultType {
	case stallAnnounce:
		path.isStalled[announceStream] = true
	case stallControl:
		path.isStalled[controlStream] = true
	case blockAnnounce:
		path.isStalled[announceStream], path.isBlocked = true, true
	case unstall:
		path.isStalled, path.isBlocked, path.isWithholding = [2]bool{}, false, false
		p.simulation.recordLinkCondition(p)
		for _, affected := range []*connection{sender, receiver} {
			if affected != nil {
				affected.process.scheduleEvent(0, eventUnstall, affected)
			}
		}
	case resetSession:
		p.simulation.recordLoss(p, degradedLoss)
		p.simulation.recordLinkCondition(p)
		if sender != nil {
			sender.process.scheduleEvent(0, eventClose, sender)
		}
	}
}
