package webtransport

import (
	"errors"
	"io"

	"github.com/quic-go/quic-go/quicvarint"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
)

// The first varint of a stream. That of a session's stream precedes the session ID.
const (
	streamControl        = 0x00
	streamPush           = 0x01
	streamQPACKDecoder   = 0x03
	streamBidirectional  = 0x41
	streamUnidirectional = 0x54
)

var sessionStreamTypes = [...]uint64{quic.Bidirectional: streamBidirectional, quic.Unidirectional: streamUnidirectional}

type streamRole uint8

const (
	roleUnknown streamRole = iota // Its first bytes have not arrived.
	roleControl
	roleQPACK
	roleRequest  // Its HEADERS frame has not arrived.
	roleCapsules // The CONNECT stream of the session.
	roleIgnored  // It is finished, or waits for a call of the application.
)

// streamReader reads an incoming stream until that turns out to belong to the application.
type streamReader struct {
	session  *Session
	stream   *quic.Stream
	capsules *capsuleParser
	// remainingBytes is the rest of a frame that is not buffered.
	remainingBytes uint64
	// sessionID and headerBytes describe the header of a session's stream.
	sessionID                 uint64
	headerBytes               uint8
	role                      streamRole
	isReadable, isInDataFrame bool
}

// HandleReadable implements quic.StreamObserver.
func (r *streamReader) HandleReadable() {
	if !r.isReadable && r.role != roleIgnored {
		r.isReadable, r.session.readable = true, append(r.session.readable, r)
	}
}

// HandleWritable implements quic.StreamObserver.
func (*streamReader) HandleWritable() {}

func (r *streamReader) readInput() {
	if r.role == roleUnknown {
		r.classifyStream()
	}
	if r.role != roleQPACK {
		r.readFrames()
		return
	}
	data, err := r.stream.Peek() // Without a dynamic table, no instruction has an effect.
	if r.stream.Discard(len(data)); err != nil {
		r.handleEnd(err, false)
	}
}

func (r *streamReader) classifyStream() {
	s, direction := r.session, r.stream.GetDirection()
	data, readErr := r.stream.Peek()
	streamType, typeBytes, parseErr := quicvarint.Parse(data)
	_, sessionID, headerBytes := parseVarintPair(data)
	switch isOfSession := streamType == sessionStreamTypes[direction]; {
	case parseErr != nil || isOfSession && headerBytes == 0:
		if readErr != nil {
			r.rejectStream(codeRequestIncomplete)
		}
	case isOfSession:
		r.sessionID, r.headerBytes = sessionID, uint8(headerBytes)
		s.queueIncomingStream(r)
	case direction == quic.Bidirectional:
		s.startRequest(r)
	case streamType > streamQPACKDecoder:
		r.rejectStream(codeStreamCreation)
	case streamType == streamPush || s.criticalTypes&(1<<streamType) != 0:
		s.failConnection(codeStreamCreation, "stream %d has the type %#x, which is repeated or not a client's", r.stream.GetID(), streamType)
	default:
		if r.role = roleQPACK; streamType == streamControl {
			r.role = roleControl
		}
		s.criticalTypes |= 1 << streamType
		r.stream.Accept()
		r.stream.Discard(typeBytes)
	}
}

func (r *streamReader) rejectStream(code transport.ErrorCode) {
	r.role = roleIgnored
	r.stream.Reject(code)
}

// handleEnd follows FIN or a reset.
func (r *streamReader) handleEnd(err error, isWithinFrame bool) {
	switch s, isFinished := r.session, errors.Is(err, io.EOF); {
	case r.role == roleControl || r.role == roleQPACK:
		s.failConnection(codeClosedCriticalStream, "the client closed its control or QPACK stream %d", r.stream.GetID())
	case isFinished && isWithinFrame:
		s.failConnection(codeFrame, "stream %d ends within a frame", r.stream.GetID())
	case r.role == roleRequest:
		r.rejectStream(codeRequestIncomplete)
	case isFinished && r.capsules.isWithinCapsule():
		s.failConnection(codeMessage, "the CONNECT stream ends within a capsule")
	case isFinished || errors.Is(err, errResetWithoutError):
		s.closeConnection(errClosedWithoutCapsule, "")
	default:
		s.closeConnection(&ConnectionError{Code: codeRequestCancelled, Reason: "the CONNECT stream was reset", IsRemote: true}, "")
	}
}
