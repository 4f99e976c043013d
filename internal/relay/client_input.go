package relay

import (
	"bytes"
	"errors"
	"io"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// maxChunkBytes limits the announce bytes that a stream passes to the core, or takes from it, at once.
const maxChunkBytes = 64 << 10

// maxUnconsumedBytes holds the largest message.
const maxUnconsumedBytes = maxChunkBytes + 8<<10

const (
	// inputCycleBytes take about 0.1 s. The streams that wait share them, and each turn has at least minInputBytes.
	inputCycleBytes = 2 << 20
	minInputBytes   = 4 << 10
)

var errMessageTooLarge = errors.New("message exceeds the read buffer")

// inputHandler consumes a stream of messages.
type inputHandler interface {
	// handleBytesLocked may call pauseInputLocked, or set hasYielded. isDrained says that no further bytes had arrived.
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
	deferralTime       time.Time // When it joined clientLoop.newPublishers, until its next turn has ended.
	isPaused, hasEnded bool
	hasYielded         bool // The handler continues with remainder in its next turn.
	isAdmitted         bool // It has joined clientLoop.newPublishers since it was last drained.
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
	m.readable.owner, m.readable.runLocked, m.handler = c, m.readInputLocked, handler
	m.stream = c.listenerSession.ObserveControlStream(stream, handler)
	m.NotifyReadable()
}

func (m *messageReader) readInputLocked() {
	if m.isPaused || m.hasEnded {
		return
	}
	c, l := m.readable.owner, m.readable.owner.loop
	isNewPublisher := !m.isAdmitted && m == c.evidence.input && c.countBroadcastsLocked() == 0
	maxBytes := divideBytes(inputCycleBytes, l.events.itemCount+1, minInputBytes, maxChunkBytes)
	if isNewPublisher {
		maxBytes = minInputBytes
	}
	maxBytes = min(maxBytes, maxUnconsumedBytes-len(m.remainder))
	data, readErr := m.stream.Receive(append(l.buffer[:0], m.remainder...), maxBytes)
	isDrained := len(data)-len(m.remainder) < maxBytes
	if m.isAdmitted, m.hasYielded = !isDrained, false; isNewPublisher && !isDrained {
		if m.remainder, m.deferralTime = bytes.Clone(data), time.Now(); !m.readable.isRaised.Swap(true) {
			l.newPublishers.pushItem(c.credential, &c.turns.newPublishers, &m.readable)
		}
		return
	}
	consumedBytes, err := m.handler.handleBytesLocked(data, isDrained)
	m.deferralTime = time.Time{}
	switch l.buffer, m.remainder = data, bytes.Clone(data[consumedBytes:]); {
	case err != nil:
		m.endInputLocked(err)
	case m.isPaused:
	case m.hasYielded:
		m.NotifyReadable()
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

// isInputOverdueLocked is publisher.SessionConfig.IsInputOverdue. The client may have vanished while it waited for its admission.
func (c *client) isInputOverdueLocked() bool {
	m := c.evidence.input
	return m != nil && !m.deferralTime.IsZero() && time.Since(m.deferralTime) > timing.Tick
}

// pauseInputLocked calls waitForLimit in a goroutine. The input continues after that, or ends with its error.
func (m *messageReader) pauseInputLocked(waitForLimit func() error) {
	m.isPaused = true
	go func() {
		err := waitForLimit()
		m.readable.owner.callOnLoop(func() {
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
