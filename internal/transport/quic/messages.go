package quic

import (
	"bytes"
	"fmt"
	"math"

	"github.com/relaymesh/relaymesh/internal/transport"
)

const (
	// maxOpenMessageCount bounds the outgoing messages that the peer has not acknowledged.
	maxOpenMessageCount = 1024
	maxSpareStreamCount = 4
)

// messageState handles messages: unidirectional streams that are written and read whole.
type messageState struct {
	prefix        []byte
	handleMessage func(data []byte)
	openCount     int
	spareStreams  []*Stream
}

// SendMessage copies data to a new unidirectional stream with transport.PriorityControl, and finishes that.
func (c *Connection) SendMessage(data []byte) error { return c.sendMessage(data, false) }

func (c *Connection) sendMessage(data []byte, isRoutine bool) error {
	m := &c.streams.messages
	if len(data) > transport.MaxMessageBytes {
		return fmt.Errorf("message has %d bytes, expected at most %d", len(data), transport.MaxMessageBytes)
	}
	if m.openCount >= maxOpenMessageCount {
		return fmt.Errorf("the peer has not acknowledged the last %d messages", m.openCount)
	}
	var stream *Stream
	if last := len(m.spareStreams) - 1; last >= 0 {
		stream, m.spareStreams = m.spareStreams[last], m.spareStreams[:last]
		*stream = Stream{}
	} else {
		stream = &Stream{}
	}
	if err := c.openStream(stream, Unidirectional); err != nil {
		return err
	}
	m.openCount++
	stream.isMessage, stream.output.priority = true, transport.PriorityControl
	if stream.output.appendData(data); isRoutine {
		stream.output.routineBytes = uint16(min(len(data), math.MaxUint16))
	}
	stream.Finish()
	return nil
}

// CancelMessages resets the messages that the peer has not acknowledged.
func (c *Connection) CancelMessages() {
	for _, stream := range c.streams.streams {
		if stream.isMessage {
			stream.CancelWrite(transport.CodeCancelled)
		}
	}
}

func (m *messageState) recycleStream(stream *Stream) {
	if m.openCount--; len(m.spareStreams) < maxSpareStreamCount {
		m.spareStreams = append(m.spareStreams, stream)
	}
}

// SetMessagePrefix diverts the unaccepted and all later unidirectional streams that start with prefix
// to handleMessage, which must neither retain data nor call the connection.
func (c *Connection) SetMessagePrefix(prefix []byte, handleMessage func(data []byte)) {
	t := &c.streams
	t.messages.prefix, t.messages.handleMessage = bytes.Clone(prefix), handleMessage
	unaccepted := &t.counts[Unidirectional].unaccepted
	for range unaccepted.getLength() {
		stream := unaccepted.popFront()
		stream.isUnclassified = true
		stream.updateInputState()
	}
}

// isNewMessage reports whether a complete stream with data is a message that needs no Stream.
func (t *streamTable) isNewMessage(id int64, data []byte) bool {
	counts := &t.counts[Unidirectional]
	return t.messages.handleMessage != nil && getDirection(id) == Unidirectional && !t.isLocal(id) &&
		counts.isUnusedIndex(id>>2) && bytes.HasPrefix(data, t.messages.prefix)
}

func (t *streamTable) handleWholeMessage(id int64, data []byte) error {
	if err := t.flow.receiveBytes(int64(len(data))); err != nil {
		return err
	}
	t.flow.consumeBytes(int64(len(data)))
	t.counts[Unidirectional].addIncomingIndex(id >> 2)
	t.completeIncomingStream(Unidirectional)
	t.messages.handleMessage(data)
	return nil
}

// classifyInput delivers a complete message, or makes another stream available to AcceptStream.
func (s *Stream) classifyInput() {
	t := &s.connection.streams
	data, err := s.Peek()
	isMessage := bytes.HasPrefix(data, t.messages.prefix)
	switch {
	case s.input.reset != nil: // Nothing is left that a reader could use.
		s.markAccepted()
	case !isMessage && (err != nil || !bytes.HasPrefix(t.messages.prefix, data)):
		s.isUnclassified = false
		t.counts[Unidirectional].unaccepted.pushBack(s)
	case isMessage && s.input.highestOffset > transport.MaxMessageBytes:
		s.markAccepted()
		s.CancelRead(transport.CodeLimitExceeded)
	case err != nil:
		s.markAccepted()
		t.messages.handleMessage(data)
		s.Discard(len(data))
	}
}
