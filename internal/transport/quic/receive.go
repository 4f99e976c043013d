package quic

import (
	"bytes"
	"net/netip"
	"time"
)

// incomingPacket is a packet whose frames are being handled.
type incomingPacket struct {
	space  *packetSpace
	level  *handshakeLevel // Nil for a short packet.
	source netip.AddrPort
	// What its frames were. A packet that only probes a path does not move the connection to it.
	isAckEliciting, hasPing, isNonProbing bool
	hasAck, hasChallenge, hasStreamData   bool
}

// HandleDatagram decrypts datagram in place, and does not retain it.
func (c *Connection) HandleDatagram(now time.Duration, datagram []byte, source netip.AddrPort) {
	if c.closure.err != nil {
		c.closure.handleDatagramAfterClose()
		return
	}
	if !c.isEstablished && !c.isDialer && source != c.path.address {
		return // It must not raise the anti-amplification limit of another address.
	}
	if !c.isDialer && len(datagram) < MaxDatagramBytes && len(datagram) > 0 && datagram[0]&longHeaderBit != 0 {
		if header, _ := c.config.ParseHeader(datagram); header.packetType == packetInitial { // RFC 9000, section 14.1.
			datagram = datagram[header.packetBytes:]
		}
	}
	if c.budget.isExhausted(now) || c.config.Clients != nil && len(datagram) > maxClientDatagramBytes {
		return
	}
	c.statistics.BytesReceived += uint64(len(datagram))
	for rest := datagram; len(rest) > 0 && c.closure.err == nil; {
		rest = c.handleFirstPacket(now, rest, source)
	}
	c.chargeDatagram(now, len(datagram))
	c.inputCost = 0
	if c.handshake != nil {
		c.handleEarlyPackets(now)
	}
}

// handleEarlyPackets retries the packets that arrived before their keys, and drops a confirmed handshake.
func (c *Connection) handleEarlyPackets(now time.Duration) {
	for h := c.handshake; h.hasNewKeys; {
		packets := h.earlyPackets
		h.earlyPackets, h.hasNewKeys = nil, false
		for _, packet := range packets {
			if c.closure.err == nil {
				c.handleFirstPacket(now, packet, c.path.address)
			}
		}
	}
	if c.isConfirmed {
		c.handshake.stopTLS()
		c.handshake = nil
	}
}

// handleFirstPacket returns the rest of datagram.
func (c *Connection) handleFirstPacket(now time.Duration, datagram []byte, source netip.AddrPort) []byte {
	header, isValid := c.config.ParseHeader(datagram)
	if !isValid || datagram[0]&fixedBit == 0 && !header.isVersionNegotiation() && (!header.IsShort() || !c.config.AcceptsRoutinePackets) {
		return nil
	}
	packet, h := datagram[:header.packetBytes], c.handshake
	switch {
	case header.packetType == packetShort:
		c.handlePacket(now, &header, packet, &incomingPacket{space: &c.application, source: source})
	case h == nil:
	case header.isVersionNegotiation():
		c.handleVersionNegotiation(&header, packet)
	case header.packetType == packetRetry:
		c.handleRetry(&header, packet)
	case header.packetType == packetInitial && !h.initial.isDiscarded:
		c.handlePacket(now, &header, packet, &incomingPacket{space: &h.initial.packetSpace, level: &h.initial})
	case header.packetType == packetHandshake:
		c.handlePacket(now, &header, packet, &incomingPacket{space: &h.private.packetSpace, level: &h.private})
	}
	return datagram[header.packetBytes:]
}

func (c *Connection) handlePacket(now time.Duration, header *Header, packet []byte, incoming *incomingPacket) {
	space := incoming.space
	if space.readKeys.aead == nil || incoming.level == nil && !c.isEstablished {
		if h := c.handshake; len(h.earlyPackets) < maxEarlyPacketCount && len(packet) <= 2*MaxDatagramBytes {
			h.earlyPackets = append(h.earlyPackets, bytes.Clone(packet))
		}
		return
	}
	number, headerBytes := space.readKeys.openHeader(packet, header.numberOffset, space.received.largest+1)
	if headerBytes == 0 {
		return
	}
	var payload []byte
	var isAuthentic bool
	reservedBits := byte(shortReservedBits)
	if incoming.level == nil {
		payload, isAuthentic = c.openShortPayload(packet, headerBytes, number)
	} else {
		payload, isAuthentic = space.readKeys.openPayload(packet, headerBytes, number)
		reservedBits = longReservedBits
	}
	if !isAuthentic || space.received.isDuplicate(number) {
		return
	}
	c.statistics.PacketsReceived++
	if incoming.level != nil {
		c.handleAuthenticLongHeader(now, header)
	}
	if packet[0]&reservedBits != 0 || len(payload) == 0 {
		c.Close(newTransportError(codeProtocolViolation, "packet %d has reserved bits or no frame", number))
		return
	}
	if err := c.handleFrames(now, payload, incoming); err != nil {
		c.handleError(err)
		return
	}
	if incoming.level == nil && (incoming.source != c.path.address || incoming.hasChallenge || c.path.candidate.address.IsValid()) {
		c.path.handleSource(incoming, len(packet), number > space.received.largest)
	}
	if incoming.hasStreamData {
		c.countDataPacket(len(packet))
	}
	c.needsPing = c.needsPing || c.isPinged && number > space.received.largest+1
	space.received.recordPacket(now, number, c.getAckUrgency(incoming))
	c.hasSentSinceReceiving = false
	c.restartIdleTimer(now)
}

func (c *Connection) handleAuthenticLongHeader(now time.Duration, header *Header) {
	h := c.handshake
	if h.peerSourceID == nil {
		h.peerSourceID = bytes.Clone(header.SourceID)
		c.ids.peerIDs[0].id = h.peerSourceID
		if c.idleDeadline, c.firstPacketTime = now+IdleTimeout, now; c.config.Clients != nil {
			c.idleDeadline = now + clientHandshakeTimeout
		}
	}
	if header.packetType == packetHandshake && !c.isDialer && !h.initial.isDiscarded {
		h.isAddressValidated = true
		h.initial.discardLevel() // RFC 9001, section 4.9.1.
	}
}

func (c *Connection) getAckUrgency(incoming *incomingPacket) ackUrgency {
	switch {
	case !incoming.isAckEliciting:
		return ackNotNeeded
	case incoming.level != nil:
		return ackImmediate
	case incoming.hasPing || c.peer.deferredAckDelay == 0:
		return ackPrompt
	}
	return ackDeferred
}
