package quic

import "encoding/binary"

const (
	// MaxDatagramBytes is the size that every QUIC path carries, so no change of the path MTU
	// affects a connection. A datagram with a client's Initial packet must not be smaller.
	MaxDatagramBytes = 1200

	version1 = 1

	longHeaderBit     = 0x80
	fixedBit          = 0x40
	keyPhaseBit       = 0x04
	longReservedBits  = 0x0c
	shortReservedBits = 0x18
	numberLengthBits  = 0x03

	maxNumberBytes        = 4
	minInitialTargetBytes = 8
)

type packetType byte

// The first four are the values of a long header's type field.
const (
	packetInitial packetType = iota
	packetZeroRTT
	packetHandshake
	packetRetry
	packetShort
	packetOtherVersion
)

// Header is the unprotected part of a packet's header. Its slices point into the datagram.
type Header struct {
	DestinationID, SourceID []byte

	token        []byte // Of an Initial packet.
	packetType   packetType
	version      uint32
	numberOffset int
	packetBytes  int
}

// ParseHeader parses the first packet of datagram.
func (c *Config) ParseHeader(datagram []byte) (header Header, isValid bool) {
	if len(datagram) == 0 {
		return header, false
	}
	fields := decoder{data: datagram[1:]}
	header.packetBytes = len(datagram)
	if datagram[0]&longHeaderBit == 0 {
		idBytes := connectionIDBytes
		if c.Clients != nil {
			idBytes = clientIDBytes
		}
		header.packetType, header.numberOffset = packetShort, 1+idBytes
		header.DestinationID = fields.readBytes(int64(idBytes))
		return header, !fields.isTruncated
	}
	version := fields.readBytes(4)
	header.DestinationID, header.SourceID = fields.readShortBytes(), fields.readShortBytes()
	if fields.isTruncated {
		return header, false
	}
	if header.version = binary.BigEndian.Uint32(version); header.version != version1 {
		header.packetType, header.numberOffset = packetOtherVersion, len(datagram)-len(fields.data)
		return header, true
	}
	header.packetType, header.numberOffset = packetType(datagram[0]>>4&3), len(datagram)-len(fields.data)
	if header.packetType == packetInitial {
		header.token = fields.readBytes(fields.readVarint())
	}
	if header.packetType != packetRetry {
		body := fields.readBytes(fields.readVarint())
		header.packetBytes = len(datagram) - len(fields.data)
		header.numberOffset = header.packetBytes - len(body)
	}
	return header, !fields.isTruncated && max(len(header.DestinationID), len(header.SourceID)) <= connectionIDBytes
}

// IsShort reports whether the packet belongs to an established connection, or is a stateless reset.
func (h *Header) IsShort() bool { return h.packetType == packetShort }

// CanStartConnection reports whether a datagram of datagramBytes that starts with this header may be passed to Accept.
func (h *Header) CanStartConnection(datagramBytes int) bool {
	return h.packetType == packetInitial && datagramBytes >= MaxDatagramBytes && len(h.DestinationID) >= minInitialTargetBytes
}

// getNumberBytes returns the encoded length of a packet number (RFC 9000, section 17.1).
func getNumberBytes(number, largestAcknowledged int64) int {
	if number-largestAcknowledged < 1<<14 {
		return 2
	}
	return maxNumberBytes
}

func appendNumber(output []byte, number int64, numberBytes int) []byte {
	if numberBytes == 2 {
		return binary.BigEndian.AppendUint16(output, uint16(number))
	}
	return binary.BigEndian.AppendUint32(output, uint32(number))
}

// expandNumber returns the packet number nearest to expected that ends with the numberBytes of truncated.
func expandNumber(truncated int64, numberBytes int, expected int64) int64 {
	span := int64(1) << (8 * numberBytes)
	number := expected&^(span-1) | truncated
	switch {
	case number <= expected-span/2:
		return number + span
	case number > expected+span/2 && number >= span:
		return number - span
	}
	return number
}
