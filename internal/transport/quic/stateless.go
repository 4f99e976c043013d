package quic

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
)

const (
	resetTokenBytes = 16
	minResetBytes   = 21
	// resetBytes is the maximum size of a stateless reset. Each is shorter than the datagram that it answers, so a loop ends (RFC 9000, section 10.3.3).
	resetBytes = 42
)

// ResetKey derives stateless reset tokens (RFC 9000, section 10.3). It must survive a restart.
type ResetKey [32]byte

func (k *ResetKey) deriveToken(connectionID []byte) []byte {
	hash := hmac.New(sha256.New, k[:])
	hash.Write(connectionID)
	return hash.Sum(nil)[:resetTokenBytes]
}

// AppendStatelessResponse appends the answer, if any, to a datagram of datagramBytes that belongs to no
// connection: a stateless reset or a version negotiation. It is shorter than that datagram.
func (c *Config) AppendStatelessResponse(output []byte, header *Header, datagramBytes int) []byte {
	switch {
	case header.packetType == packetShort && datagramBytes > minResetBytes:
		var buffer [resetBytes - resetTokenBytes]byte
		unpredictable := buffer[:min(datagramBytes-1, resetBytes)-resetTokenBytes]
		rand.Read(unpredictable)
		unpredictable[0] = unpredictable[0]&^longHeaderBit | fixedBit
		return append(append(output, unpredictable...), c.ResetKey.deriveToken(header.DestinationID)...)
	case header.packetType == packetOtherVersion && header.version != 0 && datagramBytes >= MaxDatagramBytes:
		output = append(output, longHeaderBit|fixedBit, 0, 0, 0, 0)
		return binary.BigEndian.AppendUint32(appendShortBytes(appendShortBytes(output, header.SourceID), header.DestinationID), version1)
	}
	return output
}

// HandleStatelessReset ends the connection, and reports true, if datagram is a stateless reset for it.
func (c *Connection) HandleStatelessReset(datagram []byte) bool {
	isReset := len(datagram) >= minResetBytes && hmac.Equal(datagram[len(datagram)-resetTokenBytes:], c.ids.peerIDs[0].resetToken)
	if isReset {
		c.Abort(ErrStatelessReset)
	}
	return isReset
}

// AppendRefusal appends the Initial packet that answers header, which CanStartConnection, with
// CONNECTION_REFUSED and reason. It is shorter than the datagram of header.
func AppendRefusal(output []byte, header *Header, reason string) []byte {
	level := handshakeLevel{packetType: packetInitial}
	keys := extractInitialSecret(header.DestinationID).deriveSideKeys("server")
	payload := (&closure{sentError: &TransportError{Code: codeConnectionRefused, Reason: reason}}).appendCloseFrame(nil, true)
	packet := level.appendHeader(nil, &Header{DestinationID: header.SourceID, SourceID: header.DestinationID}, len(payload))
	return append(output, keys.sealPacket(packet, payload, 0)...)
}
