package quic

import (
	"encoding/binary"
	"time"
)

const (
	amplificationFactor = 3
	// minCoalescedBytes is the least room for the payload of a second packet in a datagram.
	minCoalescedBytes = 128
	// From a probe timeout of minRepeatedProbeDelay, a dialer sends its last flight twice.
	minRepeatedProbeDelay = 200 * time.Millisecond
)

// writeHandshakeDatagram coalesces an Initial and a Handshake packet. They are outside congestion control.
func (c *Connection) writeHandshakeDatagram(now time.Duration, buffer []byte) []byte {
	h := c.handshake
	if !h.isAddressValidated && c.statistics.BytesSent+MaxDatagramBytes > amplificationFactor*c.statistics.BytesReceived {
		return nil
	}
	var payloads [2][]byte
	var packets [2]sentPacket
	freeBytes := MaxDatagramBytes
	for index, level := range h.getLevels() {
		overheadBytes := len(c.appendLongHeader(buffer, level, 0)) + tagBytes
		if level.writeKeys.aead != nil && freeBytes-overheadBytes >= minCoalescedBytes {
			if payloads[index], packets[index] = c.buildHandshakePayload(now, level, freeBytes-overheadBytes); payloads[index] != nil {
				freeBytes -= overheadBytes + len(payloads[index])
			}
		}
	}
	if payloads[0] != nil && (c.isDialer || packets[0].isAckEliciting) { // RFC 9000, section 14.1.
		payloads[0] = padPayload(payloads[0], len(payloads[0])+freeBytes)
	}
	for index, level := range h.getLevels() {
		if payloads[index] != nil {
			header := c.appendLongHeader(buffer[len(buffer):], level, len(payloads[index]))
			packet := level.writeKeys.sealPacket(header, payloads[index], level.sent.packets.end)
			buffer = buffer[:len(buffer)+len(packet)]
			c.recordPacket(&level.packetSpace, packets[index], len(packet))
		}
	}
	if payloads[1] != nil && c.isDialer {
		h.initial.discardLevel() // RFC 9001, section 4.9.1.
	}
	// Until the last flight arrives the listener acknowledges nothing, and on a long path its probe would follow the link's suspension.
	if c.isDialer && c.isEstablished && !h.hasRepeatedFinished && !h.private.output.hasData() && c.recovery.getProbeDelay() >= minRepeatedProbeDelay {
		h.hasRepeatedFinished = true
		c.requeueOldestPackets(&h.private.packetSpace, maxTrackedPacketCount)
	}
	return buffer
}

// buildHandshakePayload returns nil if level has nothing to send.
func (c *Connection) buildHandshakePayload(now time.Duration, level *handshakeLevel, maxBytes int) (payload []byte, packet sentPacket) {
	packet = sentPacket{sentTime: now, firstFrame: level.sent.frames.end}
	if c.closure.err != nil && !c.isEstablished {
		return c.closure.appendCloseFrame(nil, false), packet
	}
	if level.received.ackDeadline != Never {
		payload = level.received.appendAckFrame(now, payload, minCoalescedBytes/2)
		level.received.handleAckSent(now)
	}
	const maxFrameHeaderBytes = 1 + 4 + 2
	for level.output.hasData() && len(payload)+maxFrameHeaderBytes < maxBytes {
		offsets := level.output.takeInterval(maxBytes - len(payload) - maxFrameHeaderBytes)
		payload = level.output.appendInterval(appendVarints(payload, frameCrypto, offsets.start, offsets.getLength()), offsets)
		level.sent.frames.pushBack(sentFrame{frameType: frameCrypto, value: offsets.start, length: uint16(offsets.getLength())})
		packet.isAckEliciting = true
		packet.frameCount++
	}
	if level.needsProbe && !packet.isAckEliciting {
		payload, packet.isAckEliciting = append(payload, framePing), true
	}
	if level.needsProbe = false; packet.isAckEliciting {
		c.handshake.lastSendTime = now
	}
	return payload, packet
}

func (c *Connection) appendLongHeader(output []byte, level *handshakeLevel, payloadBytes int) []byte {
	return level.appendHeader(output, &Header{DestinationID: c.ids.peerIDs[0].id, SourceID: c.ids.getLocalID(0), token: c.handshake.token}, payloadBytes)
}

// appendHeader uses a packet number of four bytes, so that any payload leaves a full sample for header protection.
func (l *handshakeLevel) appendHeader(output []byte, header *Header, payloadBytes int) []byte {
	output = binary.BigEndian.AppendUint32(append(output, longHeaderBit|fixedBit|byte(l.packetType)<<4|(maxNumberBytes-1)), version1)
	output = appendShortBytes(appendShortBytes(output, header.DestinationID), header.SourceID)
	if l.packetType == packetInitial {
		output = append(appendVarints(output, int64(len(header.token))), header.token...)
	}
	const twoByteVarint = 0x4000
	output = binary.BigEndian.AppendUint16(output, twoByteVarint|uint16(maxNumberBytes+payloadBytes+tagBytes))
	return appendNumber(output, l.sent.packets.end, maxNumberBytes)
}
