package quic

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"time"
)

const (
	// retryIDBytes differs from connectionIDBytes, so that a packet with such an ID matches no connection.
	retryIDBytes       = 16
	retryTokenLifetime = 2 * HandshakeTimeout
)

// retryTokenKey authenticates the Retry tokens of this process.
var retryTokenKey = []byte(rand.Text())

var retryCipher = newGCM([]byte("\xbe\x0c\x69\x0b\x9f\x66\x57\x5a\x1d\x76\x6b\x54\xe3\x68\xc8\x4e"))

// AppendRetry appends the Retry packet that answers header, which CanStartConnection (RFC 9000, section 17.2.5).
// Its token is a MAC, the time and the dialer's first destination ID. shardIndex selects the dialer's loop.
func AppendRetry(output []byte, now time.Duration, header *Header, source netip.AddrPort, shardIndex int) []byte {
	retryID := make([]byte, retryIDBytes)
	rand.Read(retryID)
	retryID[0] = byte(shardIndex)
	body := append(appendVarints(nil, now.Milliseconds()), header.DestinationID...)
	packet := binary.BigEndian.AppendUint32([]byte{longHeaderBit | fixedBit | byte(packetRetry)<<4}, version1)
	packet = appendShortBytes(appendShortBytes(packet, header.SourceID), retryID)
	packet = append(append(packet, computeTokenMAC(body, retryID, source)...), body...)
	return append(append(output, packet...), computeRetryTag(header.DestinationID, packet)...)
}

// VerifyRetryToken returns the dialer's first destination ID if the packet proves that its sender receives at source, and otherwise nil.
func (h *Header) VerifyRetryToken(now time.Duration, source netip.AddrPort) (originalDestinationID []byte) {
	if len(h.token) <= sha256.Size || !hmac.Equal(h.token[:sha256.Size], computeTokenMAC(h.token[sha256.Size:], h.DestinationID, source)) {
		return nil
	}
	body := decoder{data: h.token[sha256.Size:]}
	if now-time.Duration(body.readVarint())*time.Millisecond > retryTokenLifetime {
		return nil
	}
	return body.data
}

func computeTokenMAC(body, retryID []byte, source netip.AddrPort) []byte {
	hash := hmac.New(sha256.New, retryTokenKey)
	hash.Write(appendShortBytes(appendShortBytes(nil, source.AppendTo(nil)), retryID))
	hash.Write(body)
	return hash.Sum(nil)
}

// computeRetryTag returns the integrity tag that follows packet (RFC 9001, section 5.8).
func computeRetryTag(originalDestinationID, packet []byte) []byte {
	const nonce = "\x46\x15\x99\xd3\x5d\x63\x2b\xf2\x23\x98\x25\xbb"
	return retryCipher.Seal(nil, []byte(nonce), nil, append(appendShortBytes(nil, originalDestinationID), packet...))
}
