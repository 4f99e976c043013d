package clientlisten

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/quicvarint"
	"golang.org/x/crypto/cryptobyte"
)

// Constants of QUIC version 1 (RFC 9000, sections 14.1, 17.2 and 19.19; RFC 9001, section 5).
const (
	minInitialDatagramBytes = 1200
	maxConnectionIDBytes    = 20
	packetTypeMask          = 0xf0
	packetTypeInitial       = 0xc0
	frameConnectionClose    = 0x1c
	initialSalt             = "\x38\x76\x2c\xf7\xf5\x59\x34\xb3\x4d\x17\x9a\xe6\xa4\xc8\x0c\xad\xcc\xbb\x7f\x0a"
	packetNumberBytes       = 4
)

// initialHeader holds the connection IDs of a client's Initial packet.
type initialHeader struct{ destinationID, sourceID cryptobyte.String }

// parseInitialHeader reports whether datagram begins with an Initial packet of version 1 that could open a connection.
func parseInitialHeader(datagram []byte) (header initialHeader, isInitial bool) {
	if len(datagram) < minInitialDatagramBytes || datagram[0]&packetTypeMask != packetTypeInitial ||
		binary.BigEndian.Uint32(datagram[1:]) != uint32(quic.Version1) {
		return header, false
	}
	input := cryptobyte.String(datagram[5:])
	return header, input.ReadUint8LengthPrefixed(&header.destinationID) && input.ReadUint8LengthPrefixed(&header.sourceID) &&
		max(len(header.destinationID), len(header.sourceID)) <= maxConnectionIDBytes
}

// expandLabel is HKDF-Expand-Label of TLS 1.3 with an empty context.
func expandLabel(secret []byte, label string, byteCount int) []byte {
	const prefix = "tls13 "
	info := string([]byte{0, byte(byteCount), byte(len(prefix) + len(label))}) + prefix + label + "\x00"
	key, _ := hkdf.Expand(sha256.New, secret, info, byteCount) // It fails only for an excessive byteCount.
	return key
}

// encodeRefusal returns the Initial packet that answers header with CONNECTION_REFUSED and reason.
func (header initialHeader) encodeRefusal(reason string) ([]byte, error) {
	secret, err := hkdf.Extract(sha256.New, header.destinationID, []byte(initialSalt))
	if err != nil {
		return nil, err
	}
	secret = expandLabel(secret, "server in", sha256.Size)
	// These fail only for a key of another size.
	payloadCipher, _ := aes.NewCipher(expandLabel(secret, "quic key", aes.BlockSize))
	headerCipher, _ := aes.NewCipher(expandLabel(secret, "quic hp", aes.BlockSize))
	aead, err := cipher.NewGCM(payloadCipher)
	if err != nil {
		return nil, err
	}
	frame := append(quicvarint.Append([]byte{frameConnectionClose, byte(quic.ConnectionRefused), 0}, uint64(len(reason))), reason...)

	packet := binary.BigEndian.AppendUint32([]byte{packetTypeInitial | (packetNumberBytes - 1)}, uint32(quic.Version1))
	for _, field := range [][]byte{header.sourceID, header.destinationID, nil} { // The last is the token.
		packet = append(append(packet, byte(len(field))), field...)
	}
	packet = quicvarint.Append(packet, uint64(packetNumberBytes+len(frame)+aead.Overhead()))
	numberOffset := len(packet)
	packet = binary.BigEndian.AppendUint32(packet, 0) // With packet number 0 the nonce is the IV.
	packet = append(packet, aead.Seal(nil, expandLabel(secret, "quic iv", aead.NonceSize()), frame, packet)...)

	var mask [aes.BlockSize]byte
	headerCipher.Encrypt(mask[:], packet[numberOffset+packetNumberBytes:])
	packet[0] ^= mask[0] &^ packetTypeMask
	copy(packet[numberOffset:], mask[1:1+packetNumberBytes])
	return packet, nil
}
