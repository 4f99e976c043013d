package quic

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
)

// reservedVersion is one that no endpoint supports (RFC 9000, section 15).
const reservedVersion = 0x0a0a0a0a

// ErrNoCommonVersion ends a dial of a listener without QUIC version 1.
var ErrNoCommonVersion = errors.New("the peer does not support QUIC version 1")

// BuildVersionProbe returns a datagram that a listener answers with Version Negotiation, without keeping state.
func BuildVersionProbe() []byte {
	id := make([]byte, minInitialTargetBytes)
	header := appendShortBytes(appendShortBytes(binary.BigEndian.AppendUint32([]byte{longHeaderBit | fixedBit}, reservedVersion), id), id)
	return padPayload(header, MaxDatagramBytes)
}

func (h *Header) isVersionNegotiation() bool {
	return h.packetType == packetOtherVersion && h.version == 0
}

// handleVersionNegotiation follows RFC 9000, section 6.2.
func (c *Connection) handleVersionNegotiation(header *Header, packet []byte) {
	h := c.handshake
	if !c.isDialer || h.peerSourceID != nil || h.token != nil || !bytes.Equal(header.SourceID, h.originalDestinationID) {
		return
	}
	for version := range slices.Chunk(packet[header.numberOffset:], 4) {
		if len(version) < 4 || binary.BigEndian.Uint32(version) == version1 {
			return
		}
	}
	c.Abort(ErrNoCommonVersion)
}
