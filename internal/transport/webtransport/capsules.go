package webtransport

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// The close capsule of draft-ietf-webtrans-http3. No flow control per session is negotiated, so no other capsule has an effect.
const (
	closeCapsuleType    = 0x2843
	closeCodeBytes      = 4
	maxCloseReasonBytes = 1024
)

// capsuleParser reads capsules (RFC 9297, section 3.2), which may span DATA frames.
type capsuleParser struct {
	// partial is an incomplete header, or an incomplete close capsule.
	partial []byte
	// ignoredBytes is the rest of any other capsule.
	ignoredBytes uint64
}

func (p *capsuleParser) isWithinCapsule() bool { return len(p.partial) > 0 || p.ignoredBytes > 0 }

// findCloseCapsule consumes data. It truncates the body of an oversized capsule.
func (p *capsuleParser) findCloseCapsule(data []byte) (body []byte, isFound bool) {
	for chunk := range slices.Chunk(data, maxCloseReasonBytes) {
		p.partial = append(p.partial, chunk...)
		unread := p.partial
		for {
			skippedBytes := min(p.ignoredBytes, uint64(len(unread)))
			unread, p.ignoredBytes = unread[skippedBytes:], p.ignoredBytes-skippedBytes
			capsuleType, length, headerBytes := parseVarintPair(unread)
			if end := headerBytes + int(min(length, closeCodeBytes+maxCloseReasonBytes)); capsuleType == closeCapsuleType && end <= len(unread) {
				return unread[headerBytes:end], true
			}
			if headerBytes == 0 || capsuleType == closeCapsuleType {
				break
			}
			unread, p.ignoredBytes = unread[headerBytes:], length
		}
		p.partial = append(p.partial[:0], unread...)
	}
	return nil, false
}

func (s *Session) handleCapsuleBytes(parser *capsuleParser, data []byte) {
	switch body, isFound := parser.findCloseCapsule(data); {
	case !isFound:
	case len(body) < closeCodeBytes:
		s.failConnection(codeMessage, "the close capsule has %d bytes, expected at least %d", len(body), closeCodeBytes)
	default:
		code := transport.ErrorCode(binary.BigEndian.Uint32(body))
		s.closeConnection(&transport.Error{Code: code, Reason: string(body[closeCodeBytes:]), IsSession: true, IsRemote: true}, "")
	}
}

func encodeCloseCapsule(cause *transport.Error) []byte {
	reason := strings.ToValidUTF8(cause.Reason[:min(len(cause.Reason), maxCloseReasonBytes)], "")
	return appendFrame(nil, closeCapsuleType, append(binary.BigEndian.AppendUint32(nil, uint32(cause.Code)), reason...))
}
