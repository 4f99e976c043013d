package quic

import (
	"crypto/sha512"
	"crypto/tls"
)

// Inspector reads a client's short packets before the QUIC stack that serves the connection does, to find
// the streams that they open and the packets that were lost. It is not safe for concurrent use.
type Inspector struct {
	// keys has an element for each cipher suite that the secret allows, until a packet has proven one.
	keys           []packetKeys
	keyPhaseBit    byte
	expectedNumber int64
}

// StreamCounts holds, for each Direction, the number of the client's streams up to the highest ID.
type StreamCounts [2]int64

// PacketSummary is what an Inspector has found in a packet.
type PacketSummary struct {
	Number                        int64
	StreamCounts                  StreamCounts
	HasStreamData, IsAckEliciting bool
	// AckStart and AckEnd are the half-open range of the highest packets that it acknowledges, or 0.
	AckStart, AckEnd int64
	headerBytes      int
}

// NewInspector returns the inspector of the connection that has the TLS secret client_application_traffic_secret_0.
func NewInspector(secret []byte) *Inspector {
	suites := []uint16{tls.TLS_AES_128_GCM_SHA256, tls.TLS_CHACHA20_POLY1305_SHA256}
	if len(secret) == sha512.Size384 {
		suites = []uint16{tls.TLS_AES_256_GCM_SHA384}
	}
	inspector := &Inspector{}
	for _, suite := range suites {
		inspector.keys = append(inspector.keys, newPacketKeys(trafficSecret{suite, secret}))
	}
	return inspector
}

// FindShortPacket returns the packet with a short header that ends datagram, or nil.
func FindShortPacket(datagram []byte) []byte {
	for len(datagram) > 0 && datagram[0]&longHeaderBit != 0 {
		header, _ := ParseHeader(datagram) // Only its size matters, whatever that of its IDs.
		datagram = datagram[header.packetBytes:]
	}
	if len(datagram) == 0 {
		return nil
	}
	return datagram
}

// InspectPacket returns the summary of packet, and whether it belongs to the
// connection. idBytes is the size of its connection ID. It overwrites buffer, and leaves packet unchanged.
func (i *Inspector) InspectPacket(packet []byte, idBytes int, buffer *[]byte) (summary PacketSummary, isAuthentic bool) {
	for index := range i.keys {
		*buffer = append((*buffer)[:0], packet...)
		keys, opened := &i.keys[index], *buffer
		number, headerBytes := keys.openHeader(opened, 1+idBytes, i.expectedNumber)
		if headerBytes == 0 || opened[0]&shortReservedBits != 0 {
			continue
		}
		key, phaseBit := &keys.payloadKey, opened[0]&keyPhaseBit
		if phaseBit != i.keyPhaseBit {
			key = new(key.deriveNextKey())
		}
		if payload, isAuthentic := key.openPayload(opened, headerBytes, number); isAuthentic {
			keys.payloadKey, i.keyPhaseBit, i.expectedNumber = *key, phaseBit, max(i.expectedNumber, number+1)
			if len(i.keys) > 1 {
				i.keys = []packetKeys{*keys}
			}
			summary = summarizeFrames(payload)
			summary.Number, summary.headerBytes = number, headerBytes
			return summary, true
		}
	}
	return summary, false
}

// AppendPing makes packet ack-eliciting for the local QUIC stack, in place, if it has the capacity for one more byte.
// summary and buffer are from its InspectPacket, which must be the latest. The result reuses a nonce, so it must not leave the process.
func (i *Inspector) AppendPing(packet []byte, summary PacketSummary, buffer []byte) []byte {
	if summary.IsAckEliciting || len(packet) == cap(packet) {
		return packet
	}
	copy(packet, buffer[:summary.headerBytes])
	return i.keys[0].sealPacket(packet[:summary.headerBytes], append(buffer[summary.headerBytes:len(buffer)-tagBytes], framePing), summary.Number)
}

// summarizeFrames stops at an unknown frame, as a QUIC stack does.
func summarizeFrames(payload []byte) (summary PacketSummary) {
	const serverBit = 0x01
	for fields := (decoder{data: payload}); len(fields.data) > 0; {
		frameType := fields.readVarint()
		isAck := frameType == frameAck || frameType == frameAckWithECN
		summary.HasStreamData = summary.HasStreamData || frameType&^streamFlagBits == frameStream
		summary.IsAckEliciting = summary.IsAckEliciting || !isAck && frameType != framePadding
		switch {
		case isAck:
			ack := fields
			largest := ack.readVarint()
			ack.skipVarints(2)
			summary.AckStart, summary.AckEnd = largest-ack.readVarint(), largest+1
		case frameType&^streamFlagBits == frameStream, frameType == frameResetStream, frameType == frameResetStreamAt,
			frameType == frameStopSending, frameType == frameMaxStreamData, frameType == frameStreamDataBlocked:
			if id := fields.readVarint(); id&serverBit == 0 {
				summary.StreamCounts[getDirection(id)] = max(summary.StreamCounts[getDirection(id)], id>>2+1)
			}
		}
		if !fields.skipFrameBody(frameType) {
			break
		}
	}
	return summary
}

// skipFrameBody skips what follows a frame's type and stream ID, and reports whether another frame can follow.
func (d *decoder) skipFrameBody(frameType int64) bool {
	const resetTokenBytes = 16
	if frameType&^streamFlagBits == frameStream {
		d.skipVarints(frameType & streamOffsetBit / streamOffsetBit)
		if frameType&streamLengthBit == 0 {
			return false
		}
		frameType = frameDatagramWithLength
	}
	switch frameType {
	case framePadding, framePing:
	case frameStopSending, frameMaxStreamData, frameStreamDataBlocked, frameMaxData, frameMaxBidiStreams, frameMaxUniStreams,
		frameDataBlocked, frameBidiStreamsBlocked, frameUniStreamsBlocked, frameRetireConnectionID:
		d.skipVarints(1)
	case frameResetStream:
		d.skipVarints(2)
	case frameResetStreamAt:
		d.skipVarints(3)
	case frameAck, frameAckWithECN:
		d.skipVarints(2)
		d.skipVarints(1 + 2*min(d.readVarint(), int64(len(d.data))) + 3*(frameType-frameAck))
	case frameCrypto:
		d.skipVarints(1)
		d.readBytes(d.readVarint())
	case frameDatagramWithLength:
		d.readBytes(d.readVarint())
	case frameNewConnectionID:
		d.skipVarints(2)
		d.readShortBytes()
		d.readBytes(resetTokenBytes)
	case framePathChallenge, framePathResponse:
		d.readBytes(challengeBytes)
	default:
		return false
	}
	return true
}

func (d *decoder) skipVarints(count int64) {
	for range count {
		d.readVarint()
	}
}
