package quic

import (
	"crypto/sha512"
	"crypto/tls"
)

// Frame types of RFC 9221 and draft-ietf-quic-reliable-stream-reset, which only an Inspector knows.
const (
	frameResetStreamAt      = 0x24
	frameDatagramWithLength = 0x31
)

// Inspector reads a client's short packets before the QUIC stack that serves the connection does, to find
// the streams that they open. It is not safe for concurrent use.
type Inspector struct {
	// keys has an element for each cipher suite that the secret allows, until a packet has proven one.
	keys           []packetKeys
	keyPhaseBit    byte
	expectedNumber int64
}

// StreamCounts holds, for each Direction, the number of the client's streams up to the highest ID.
type StreamCounts [2]int64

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

// InspectPacket returns the streams that packet refers to, and whether it belongs to the
// connection. idBytes is the size of its connection ID. It overwrites buffer, and leaves packet unchanged.
func (i *Inspector) InspectPacket(packet []byte, idBytes int, buffer *[]byte) (counts StreamCounts, isAuthentic bool) {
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
			return countClientStreams(payload), true
		}
	}
	return counts, false
}

// countClientStreams stops at an unknown frame, as a QUIC stack does.
func countClientStreams(payload []byte) (counts StreamCounts) {
	const serverBit = 0x01
	for fields := (decoder{data: payload}); len(fields.data) > 0; {
		frameType := fields.readVarint()
		switch {
		case frameType&^streamFlagBits == frameStream, frameType == frameResetStream, frameType == frameResetStreamAt,
			frameType == frameStopSending, frameType == frameMaxStreamData, frameType == frameStreamDataBlocked:
			if id := fields.readVarint(); id&serverBit == 0 {
				counts[getDirection(id)] = max(counts[getDirection(id)], id>>2+1)
			}
		}
		if !fields.skipFrameBody(frameType) {
			break
		}
	}
	return counts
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
