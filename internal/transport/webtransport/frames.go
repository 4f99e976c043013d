package webtransport

import "github.com/quic-go/quic-go/quicvarint"

// Frame types (RFC 9114, section 7.2), and sets of them with one bit for each.
const (
	frameData        = 0x00
	frameHeaders     = 0x01
	frameCancelPush  = 0x03
	frameSettings    = 0x04
	frameGoAway      = 0x07
	frameMaxPushID   = 0x0d
	frameLastOfHTTP2 = 0x09

	// knownFrames include PUSH_PROMISE and the types of HTTP/2, which a client may send on no stream.
	knownFrames = 1<<(frameLastOfHTTP2+1) - 1 | 1<<frameMaxPushID
	// pushFrames only concern server push, which is not used. A client's GOAWAY is one of them.
	pushFrames = 1<<frameCancelPush | 1<<frameGoAway | 1<<frameMaxPushID
)

const (
	// maxAdvanceBytes bounds the frames that one Advance reads, since a client can hold any number of them
	// behind a gap and release them with one packet. It exceeds the window of a connection without a session.
	maxAdvanceBytes = 96 << 10
	// frameOverheadBytes counts toward that limit for each step, so that it bounds empty frames too.
	frameOverheadBytes = 32
)

func isFrameIn(frameType, set uint64) bool { return uint64(1)<<frameType&set != 0 }

// parseVarintPair parses the header of a frame, a capsule or a session's stream, or a setting. byteCount is 0 if data is too short.
func parseVarintPair(data []byte) (first, second uint64, byteCount int) {
	first, firstBytes, err := quicvarint.Parse(data)
	if err != nil {
		return 0, 0, 0
	}
	second, secondBytes, err := quicvarint.Parse(data[firstBytes:])
	if err != nil {
		return 0, 0, 0
	}
	return first, second, firstBytes + secondBytes
}

func appendVarintPair(output []byte, first, second uint64) []byte {
	return quicvarint.Append(quicvarint.Append(output, first), second)
}

// appendFrame also encodes a capsule.
func appendFrame(output []byte, frameType uint64, payload []byte) []byte {
	return append(appendVarintPair(output, frameType, uint64(len(payload))), payload...)
}

// readFrames consumes the frames that have arrived. It leaves SETTINGS and HEADERS
// in the stream until they are complete, so flow control bounds all memory for them.
func (r *streamReader) readFrames() {
	for r.session.GetError() == nil && (r.role == roleControl || r.role == roleRequest || r.role == roleCapsules) {
		data, err := r.stream.Peek()
		byteCount := r.consumeFrameBytes(data[:min(len(data), maxAdvanceBytes)])
		if byteCount == 0 {
			if err != nil && r.role != roleIgnored {
				r.handleEnd(err, len(data) > 0 || r.remainingBytes > 0)
			}
			return
		}
		r.stream.Discard(byteCount)
		if r.session.advanceBytes += byteCount + frameOverheadBytes; r.session.advanceBytes > maxAdvanceBytes {
			r.session.failConnection(codeExcessiveLoad, "more than %d bytes of HTTP/3 frames have arrived at once", maxAdvanceBytes)
		}
	}
}

// consumeFrameBytes returns 0 if it needs more than data.
func (r *streamReader) consumeFrameBytes(data []byte) (byteCount int) {
	s := r.session
	if r.remainingBytes > 0 {
		data = data[:min(uint64(len(data)), r.remainingBytes)]
		if r.remainingBytes -= uint64(len(data)); r.isInDataFrame {
			s.handleCapsuleBytes(r.capsules, data)
		}
		return len(data)
	}
	frameType, length, headerBytes := parseVarintPair(data)
	payload := data[headerBytes:]
	switch needsSettings := r.role == roleControl && !s.hasSettings; {
	case headerBytes == 0:
	case needsSettings && frameType != frameSettings:
		s.failConnection(codeMissingSettings, "the control stream starts with frame type %#x, expected SETTINGS", frameType)
	case needsSettings && length > maxSettingsBytes:
		s.failConnection(codeExcessiveLoad, "SETTINGS has %d bytes, expected at most %d", length, maxSettingsBytes)
	case needsSettings:
		if uint64(len(payload)) >= length {
			s.handleSettings(payload[:length])
			return headerBytes + int(length)
		}
	case r.role == roleRequest && frameType == frameHeaders:
		switch {
		case length > uint64(s.maxHeaderBytes):
			s.refuseLargeHeader(r)
		case s.request.Request != nil:
			r.role, s.deferredRequests = roleIgnored, append(s.deferredRequests, r)
		case uint64(len(payload)) >= length:
			s.handleHeaders(r, payload[:length])
			return headerBytes + int(length)
		}
	case !isFrameIn(frameType, knownFrames), r.role == roleControl && isFrameIn(frameType, pushFrames), r.role == roleCapsules && frameType == frameData:
		r.remainingBytes, r.isInDataFrame = length, frameType == frameData
		return headerBytes
	default:
		s.failConnection(codeFrameUnexpected, "frame type %#x is not allowed on stream %d", frameType, r.stream.GetID())
	}
	return 0
}
