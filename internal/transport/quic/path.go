package quic

import (
	"bytes"
	"crypto/rand"
	"net/netip"
	"time"
)

const (
	challengeBytes = 8
	// A challenge is repeated with a backoff within these bounds. They are short because the old address may be dead.
	minChallengeInterval = 25 * time.Millisecond
	maxChallengeInterval = 250 * time.Millisecond
	// validationTimeout without an answer ends a validation. The next packet from that address starts another.
	validationTimeout = 3 * time.Second
)

// path follows the peer to a new address once that has answered a challenge of full size (RFC 9000, sections 8.2 and 9).
// Where the anti-amplification limit does not allow that size, a short challenge goes first. Until then, data goes to the old address.
type path struct {
	address   netip.AddrPort
	candidate candidatePath

	// Only the latest challenge of the peer is answered.
	response        [challengeBytes]byte
	responseAddress netip.AddrPort // Valid while a response is pending.
	canPadResponse  bool
}

// candidatePath is the validation of an address. It is zero if none is in progress.
type candidatePath struct {
	address   netip.AddrPort
	challenge [challengeBytes]byte
	// challengeTime is when challenge was first sent, and retryTime when it is sent again.
	challengeTime, retryTime time.Duration
	// creditBytes is what may be sent to address until it has answered.
	creditBytes, sentCount           int
	isPending, isPadded, hasAnswered bool
}

// handleSource follows each short packet. Only the newest packet moves the connection, and not if it merely probes.
func (p *path) handleSource(incoming *incomingPacket, packetBytes int, isNewest bool) {
	if isNewest && incoming.isNonProbing && incoming.source != p.candidate.address {
		if p.candidate = (candidatePath{}); incoming.source != p.address {
			p.candidate.address = incoming.source
			p.candidate.chooseChallenge()
		}
	}
	creditBytes := amplificationFactor * packetBytes
	if incoming.hasChallenge { // The response gets half, which exceeds its size without padding.
		creditBytes /= 2
		p.canPadResponse = creditBytes >= MaxDatagramBytes
	}
	if incoming.source == p.candidate.address {
		p.candidate.creditBytes += creditBytes
	}
}

func (p *candidatePath) chooseChallenge() {
	rand.Read(p.challenge[:])
	p.isPending, p.sentCount = true, 0
}

func (p *path) getRetryTime() time.Duration {
	if p.candidate.sentCount == 0 || p.candidate.isPending {
		return Never
	}
	return p.candidate.retryTime
}

func (p *path) repeatChallenge(now time.Duration) {
	if p.candidate.isPending = true; now-p.candidate.challengeTime >= validationTimeout {
		p.candidate = candidatePath{}
	}
}

func (c *Connection) handlePathResponse(now time.Duration, data []byte) {
	switch candidate := &c.path.candidate; {
	case candidate.sentCount == 0 || !bytes.Equal(data, candidate.challenge[:]):
	case !candidate.isPadded:
		candidate.hasAnswered = true
		candidate.chooseChallenge()
	default:
		r := &c.recovery
		if candidate.address.Addr() != c.path.address.Addr() { // A new port alone is a NAT rebinding (RFC 9000, section 9.4).
			r.controller.HandleNewPath(now, now-candidate.challengeTime)
		}
		if r.probeExponent = 0; r.bytesInFlight > 0 { // The probe's acknowledgement reveals what the old path has lost.
			r.pendingProbes = 1
		}
		c.ids.retirePeerIDs(c.ids.getNextPeerID().sequence)
		c.path.address, *candidate = candidate.address, candidatePath{}
	}
}

// writePathDatagram returns no datagram if no response or challenge is due, or if the latter lacks credit.
func (c *Connection) writePathDatagram(now time.Duration, buffer []byte) (datagram []byte, destination netip.AddrPort) {
	switch p, candidate := &c.path, &c.path.candidate; {
	case p.responseAddress.IsValid():
		destination, p.responseAddress = p.responseAddress, netip.AddrPort{}
		c.buildPathPacket(buffer, destination, framePathResponse, p.response, p.canPadResponse || destination == p.address)
	case candidate.isPending:
		if candidate.sentCount == 0 {
			candidate.challengeTime, candidate.isPadded = now, candidate.hasAnswered || candidate.creditBytes >= MaxDatagramBytes
		}
		destination, candidate.isPending = candidate.address, false
		candidate.retryTime = now + min(max(2*c.recovery.roundTrips.Min, now-candidate.challengeTime, minChallengeInterval), maxChallengeInterval)
		candidate.sentCount++
		c.buildPathPacket(buffer, destination, framePathChallenge, candidate.challenge, candidate.isPadded)
		if !candidate.hasAnswered && candidate.creditBytes < c.builder.getShortPacketBytes() {
			return nil, destination
		}
		candidate.creditBytes -= c.builder.getShortPacketBytes()
	default:
		return nil, destination
	}
	return c.sealShortPacket(buffer, sentPacket{sentTime: now}), destination
}

func (c *Connection) buildPathPacket(buffer []byte, destination netip.AddrPort, frameType byte, data [challengeBytes]byte, isPadded bool) {
	if destination == c.path.address {
		c.startShortPacket(buffer)
	} else {
		c.startShortPacketTo(buffer, c.ids.getNextPeerID().id)
	}
	b := &c.builder
	if b.payload = append(append(b.payload, frameType), data[:]...); isPadded {
		b.payload = padPayload(b.payload, b.maxPayloadBytes)
	}
}
