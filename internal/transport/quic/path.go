package quic

import (
	"bytes"
	"crypto/rand"
	"net/netip"
	"time"
)

const challengeBytes = 8

// path follows the peer to a new address, once that address has answered a challenge (RFC 9000, sections 8.2 and 9).
// Congestion control keeps its state: such a change is nearly always a NAT rebinding.
type path struct {
	address netip.AddrPort

	candidate          netip.AddrPort
	challenge          [challengeBytes]byte
	nextChallengeTime  time.Duration
	isChallengePending bool

	response        [challengeBytes]byte
	responseAddress netip.AddrPort // Valid while a response is pending.
}

// handleOtherAddress is called for the newest packet if it is from source, and that is not the peer's address.
func (p *path) handleOtherAddress(now time.Duration, source netip.AddrPort, interval time.Duration) {
	if now < p.nextChallengeTime {
		return
	}
	if source != p.candidate {
		p.candidate = source
		rand.Read(p.challenge[:])
	}
	p.isChallengePending, p.nextChallengeTime = true, now+interval
}

func (p *path) handleResponse(data []byte) {
	if p.candidate.IsValid() && bytes.Equal(data, p.challenge[:]) {
		p.address, p.candidate, p.isChallengePending = p.candidate, netip.AddrPort{}, false
	}
}

// writePathDatagram pads only for a validated address, which keeps it within the anti-amplification limit.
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
	if destination == p.address {
		builder.payload = padPayload(builder.payload, builder.maxPayloadBytes)
	}
	return c.sealShortPacket(buffer, sentPacket{sentTime: now}), destination
}
