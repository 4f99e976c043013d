package sim

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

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
	isWithholding [2]bool // By stream: a stall has had an effect.

	idleAt time.Duration // When the last queued packet has been sent.

	acknowledgementDelay time.Duration
	splitProbability     [streamCount]float64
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

// peering is one link of the topology, and the sessions on it over time.
type peering struct {
	simulation  *simulation
	definition  trace.Link
	relays      [2]*relay
	paths       [2]path        // By sending side.
	connections [2]*connection // By side: the connection that has a link, or nil.
	held        [2]*connection // By side: an accepted connection that has lost a simultaneous dial so far, or nil.
	dialers     [2]*dialer     // By side. Side 1 has one only if the schedule has dialBothLabel.
}

func (s *simulation) newPeering(definition trace.Link) *peering {
	p := &peering{simulation: s, definition: definition, relays: [2]*relay{s.relays[definition.A], s.relays[definition.B]}}
	source := newRandom(s.seed, "peering "+p.relays[0].name+" "+p.relays[1].name)
	if source.drawBool(0.5) {
		p.relays[0], p.relays[1] = p.relays[1], p.relays[0]
	}
	for side, sender := range p.relays {
		if sender.peerings = append(sender.peerings, p); side == 0 || s.dialsBothWays {
			p.dialers[side] = &dialer{peering: p, side: side}
		}
		p.paths[side] = path{
			random: newRandom(source.Uint64(), "path"), LinkProperties: definition.LinkProperties, peering: p, idleAt: s.now,
			acknowledgementDelay: drawElement(source, 0, maxAcknowledgementDelay),
			splitProbability:     [streamCount]float64{drawElement(source, 0, 0.3, 0.6), drawElement(source, 0, 0, 0, 0.1)},
			windowBytes:          drawElement(source, len(s.names)<<11, 1<<20),
		}
		if path := &p.paths[side]; s.hasCPULimit { // Each packet has a cost, so they are as large as a relay makes them.
			path.splitProbability = [streamCount]float64{}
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
		if sender != nil && path.isBlocked {
			sender.isCreditPending = true
		}
		path.isStalled, path.isBlocked, path.isWithholding = [2]bool{}, false, [2]bool{}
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
