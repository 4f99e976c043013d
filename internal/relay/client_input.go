package relay

import (
	"bytes"
	"errors"
	"io"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// maxChunkBytes limits the announce bytes that a stream passes to the core, or takes from it, at once.
const maxChunkBytes = 64 << 10

// maxUnconsumedBytes holds the largest message.
const maxUnconsumedBytes = maxChunkBytes + 8<<10

var errMessageTooLarge = errors.New("message exceeds the read buffer")

// inputHandler consumes a stream of messages.
type inputHandler interface {
	// handleBytesLocked may call pauseInputLocked. isDrained says that no further bytes had arrived.
	handleBytesLocked(data []byte, isDrained bool) (consumedBytes int, err error)
	// handleEndLocked is called once, with io.EOF, the stream's error or that of handleBytesLocked.
	handleEndLocked(err error)
}

// messageReader passes the input of a client's stream to a handler, on the client's loop. Relay.mutex guards it.
type messageReader struct {
	readable loopEvent
	stream   transport.ControlStream
	handler  inputHandler
	// remainder is what the handler has not consumed. An idle stream has no other buffer.
	remainder          []byte
	isPaused, hasEnded bool
}

// NotifyReadable implements transport.StreamObserver.
func (m *messageReader) NotifyReadable() { m.readable.raiseEvent() }

// NotifyWritable implements transport.StreamObserver.
func (*messageReader) NotifyWritable() {}

// startInputLocked takes over stream. handler embeds m.
func (m *messageReader) startInputLocked(c *client, stream transport.ReceiveStream, handler interface {
	inputHandler
	transport.StreamObserver
},
) {
	m.readable.loop, m.readable.owner, m.readable.runLocked, m.handler = c.loop, c, m.readInputLocked, handler
	m.stream = c.listenerSession.ObserveControlStream(stream, handler)
	m.NotifyReadable()
}

func (m *messageReader) readInputLocked() {
	if m.isPaused || m.hasEnded {
		return
	}
	l, maxBytes := m.readable.loop, maxUnconsumedBytes-len(m.remainder)
	data, readErr := m.stream.Receive(append(l.buffer[:0], m.remainder...), maxBytes)
	isDrained := len(data)-len(m.remainder) < min(maxBytes, maxChunkBytes)
	consumedBytes, err := m.handler.handleBytesLocked(data, isDrained)
	switch l.buffer, m.remainder = data, bytes.Clone(data[consumedBytes:]); {
	case err != nil:
		m.endInputLocked(err)
	case m.isPaused:
	case errors.Is(readErr, io.EOF) && len(m.remainder) > 0:
		m.endInputLocked(io.ErrUnexpectedEOF)
	case readErr != nil:
		m.endInputLocked(readErr)
	case len(m.remainder) == maxUnconsumedBytes:
		m.endInputLocked(errMessageTooLarge)
	case !isDrained:
		m.NotifyReadable()
	}
}

// hasBacklogLocked reports whether input has arrived that waits for the loop, and not for a limit.
func (m *messageReader) hasBacklogLocked() bool { return m.readable.isRaised.Load() && !m.isPaused }

// pauseInputLocked calls waitForLimit in a goroutine. The input continues after that, or ends with its error.
func (m *messageReader) pauseInputLocked(waitForLimit func() error) {
	m.isPaused = true
	go func() {
		err := waitForLimit()
		m.readable.loop.callOnLoop(func() {
			if m.isPaused = false; err != nil {
				m.endInputLocked(err)
			}
			m.readInputLocked()
		})
	}()
}

func (m *messageReader) endInputLocked(err error) {
	if !m.hasEnded {
		m.hasEnded, m.remainder = true, nil
		m.handler.handleEndLocked(err)
	}
}
