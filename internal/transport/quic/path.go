package quic

import (
	"bytes"
	"crypto/rand"
	"net/netip"
	"time"
)

const challengeBytes = 8

// path follows the peer to a new address, once that address has answered two challenges (RFC 9000, sections 8.2 and 9).
// The first is short, which keeps it within the anti-amplification limit. The second validates the path MTU.
type path struct {
	address netip.AddrPort

	candidate            netip.AddrPort
	hasCandidateAnswered bool
	challenge            [challengeBytes]byte
	// challengeTime is when challenge was chosen, and nextChallengeTime when it may be sent again.
	challengeTime, nextChallengeTime time.Duration
	isChallengePending               bool

	response        [challengeBytes]byte
	responseAddress netip.AddrPort // Valid while a response is pending.
}

// handleOtherAddress is called for the newest packet if it is from source, and that is not the peer's address.
func (p *path) handleOtherAddress(now time.Duration, source netip.AddrPort, interval time.Duration) {
	if now < p.nextChallengeTime {
		return
	}
	if source != p.candidate {
		p.candidate, p.hasCandidateAnswered = source, false
		p.chooseChallenge(now)
	}
	p.isChallengePending, p.nextChallengeTime = true, now+interval
}

func (p *path) chooseChallenge(now time.Duration) {
	rand.Read(p.challenge[:])
	p.challengeTime, p.isChallengePending = now, true
}

func (c *Connection) handlePathResponse(now time.Duration, data []byte) {
	switch p := &c.path; {
	case !p.candidate.IsValid() || !bytes.Equal(data, p.challenge[:]):
	case !p.hasCandidateAnswered:
		p.hasCandidateAnswered = true
		p.chooseChallenge(now)
	default:
		if p.candidate.Addr() != p.address.Addr() { // A new port alone is a NAT rebinding (RFC 9000, section 9.4).
			c.recovery.controller.HandleNewPath(now, now-p.challengeTime)
		}
		p.address, p.candidate, p.isChallengePending = p.candidate, netip.AddrPort{}, false
	}
}

// writePathDatagram pads only for a validated address.
func (c *Connection) writePathDatagram(now time.Duration, buffer []byte) (datagram []byte, destination netip.AddrPort) {
	c.startShortPacket()
	p, builder := &c.path, &c.builder
	if p.responseAddress.IsValid() {
		builder.payload = append(append(builder.payload, framePathResponse), p.response[:]...)
		destination, p.responseAddress = p.responseAddress, netip.AddrPort{}
	} else {
		builder.payload = append(append(builder.payload, framePathChallenge), p.challenge[:]...)
		destination, p.isChallengePending = p.candidate, false
	}
	if destination == p.address || destination == p.candidate && p.hasCandidateAnswered {
		builder.payload = padPayload(builder.payload, builder.maxPayloadBytes)
	}
	return c.sealShortPacket(buffer, sentPacket{sentTime: now}), destination
}
