package relay

import (
	"errors"
	"fmt"
	"io"

	"github.com/relaymesh/relaymesh/internal/media/ietf"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

// maxMoQTUpdates limits the REQUEST_UPDATEs of a request for namespaces, whose answers the client need not read.
const maxMoQTUpdates = 1024

var errTooManyUpdates = fmt.Errorf("a request for namespaces has had over %d REQUEST_UPDATEs", maxMoQTUpdates)

// moqtStream is a stream of a MoQT client on the client's loop: its control stream, a PUBLISH_NAMESPACE, or a refused request.
// Relay.mutex guards it.
type moqtStream struct {
	messageReader
	protocol    *moqtProtocol
	name        *moqtName // Nil unless the stream publishes it.
	state       ietf.StreamState
	updateCount int
	isControl   bool
}

func (p *moqtProtocol) observeStreamLocked(stream transport.ReceiveStream) *moqtStream {
	s := &moqtStream{protocol: p}
	s.startInputLocked(p.client, stream, s)
	return s
}

// NotifyWritable implements transport.StreamObserver. It follows STOP_SENDING.
func (s *moqtStream) NotifyWritable() { s.NotifyReadable() }

// sendMessageLocked fails only once the client has stopped the stream.
func (s *moqtStream) sendMessageLocked(message moqt.Message, isLast bool) {
	l := s.protocol.loop
	l.buffer = s.protocol.draft.AppendMessage(l.buffer[:0], message)
	_, _ = s.stream.(transport.EventStream).Send(l.buffer, isLast, false)
}

// handleBytesLocked implements inputHandler.
func (s *moqtStream) handleBytesLocked(data []byte, _ bool) (consumedBytes int, err error) {
	p := s.protocol
	if s.isControl {
		return p.parseMessages(&s.state, data, moqt.TypeGoaway, func(*moqt.Message) error { return nil }) // The relay follows no redirection.
	} else if s.name == nil {
		return len(data), nil
	}
	var answers []byte
	consumedBytes, err = p.parseMessages(&s.state, data, moqt.TypeRequestUpdate, func(*moqt.Message) error {
		if answers, s.updateCount = p.draft.AppendMessage(answers, moqt.Message{Type: moqt.TypeRequestOK}), s.updateCount+1; s.updateCount > maxMoQTUpdates {
			return errTooManyUpdates
		}
		return nil
	})
	if err == nil {
		err = s.stream.QueueOutput(answers, false)
	}
	return consumedBytes, err
}

// handleEndLocked tolerates the end of the control stream, which clients send just before they close the session.
func (s *moqtStream) handleEndLocked(err error) {
	switch p := s.protocol; {
	case s.name == nil:
	case errors.Is(err, io.EOF) && !p.draft.IsCancelledByFIN:
		s.hasEnded = false // STOP_SENDING causes another read.
	default:
		if errors.Is(err, errTooManyUpdates) {
			p.closeSession(err)
		}
		s.stream.CancelRead(transport.CodeCancelled)
		s.stream.CancelWrite(transport.CodeCancelled)
		p.withdrawNamespaceLocked(s)
	}
}

// parseMessages passes the whole messages of data that have expectedType to handle, and ignores GOAWAY. Any other closes the session.
func (p *moqtProtocol) parseMessages(
	state *ietf.StreamState, data []byte, expectedType moqt.MessageType, handle func(*moqt.Message) error,
) (consumedBytes int, err error) {
	for err == nil && consumedBytes < len(data) {
		message, byteCount, parseErr := p.draft.ParseMessage(data[consumedBytes:])
		violation := p.rules.CheckMessage(state, &message) // After an error, message is the zero value.
		switch consumedBytes += byteCount; {
		case errors.Is(parseErr, moqt.ErrIncomplete):
			return consumedBytes, nil
		case parseErr != nil:
			err = parseErr
			p.closeSession(err)
		case violation != nil:
			err = violation.Err
			p.failSession(violation.Code, err)
		case message.Type == expectedType:
			err = handle(&message)
		case message.Type != moqt.TypeGoaway:
			err = fmt.Errorf("message type %#x is unexpected on this stream", uint64(message.Type))
			p.closeSession(err)
		}
	}
	return consumedBytes, err
}

// refuseWithMessage sends a REQUEST_ERROR and FIN. STOP_SENDING could make the client cancel the request before it has read that.
func (p *moqtProtocol) refuseWithMessage(stream transport.Stream, refusal moqt.Message) {
	p.callOnLoop(func() { p.observeStreamLocked(stream).sendMessageLocked(refusal, true) })
}
