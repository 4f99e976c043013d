package qmux

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// maxQueuedControlFrames bounds the replies owed to a remote side that does not
// read. It allows a reset of both halves of 32,768 streams at once.
const maxQueuedControlFrames = 1 << 17

// queuedFrameBytes is the memory of one of those.
const queuedFrameBytes = 64

// messageBuffer has room to detect an oversized message.
type messageBuffer [maxReceivedMessageBytes + 1]byte

// messagePool keeps idle sessions free of buffers.
var messagePool = sync.Pool{New: func() any { return new(messageBuffer) }}

func (s *Session) queueFrameLocked(outgoing frame) {
	switch {
	case s.closeErr != nil:
	case len(s.controlQueue) >= maxQueuedControlFrames:
		s.closeWithCodeLocked(transport.CodeReaderTooSlow, fmt.Sprintf("%d control frames are unread", maxQueuedControlFrames))
	default:
		s.controlQueue = append(s.controlQueue, outgoing)
		s.startWriterLocked()
	}
}

func (s *Session) startWriterLocked() {
	if !s.isWriterRunning {
		s.isWriterRunning = true
		go s.runWriter()
	}
}

// runWriter sends messages until nothing is left to send.
func (s *Session) runWriter() {
	buffer := messagePool.Get().(*messageBuffer)
	defer messagePool.Put(buffer)
	for {
		s.mutex.Lock()
		s.completeScriptProbeLocked()
		message := s.buildMessageLocked(s.appendScriptProbeLocked(buffer[:0]))
		if s.isWriterRunning = len(message) > 0; s.isWriterRunning {
			s.lastSendTime = time.Now()
		}
		s.mutex.Unlock()
		if len(message) == 0 {
			return
		}
		err := s.conn.Write(context.Background(), websocket.MessageBinary, message)
		if err == nil && s.config.output != nil {
			err = s.config.output.waitForFlush()
		}
		if err != nil {
			// The reader ends the session first, unless it is waiting. The input may still hold last frames and a close frame.
			time.AfterFunc(closeTimeout, func() { s.abortSession(fmt.Errorf("qmux: %w", err)) })
			return
		}
	}
}

func (s *Session) buildMessageLocked(message []byte) []byte {
	for {
		extended := s.appendNextFrameLocked(message)
		if len(extended) == len(message) || s.conn.Subprotocol() == singleFrameSubprotocol {
			return extended
		}
		message = extended
	}
}

// appendNextFrameLocked appends the oldest control frame, or else data of the most
// urgent stream. It appends nothing if there is neither, or message is too full.
func (s *Session) appendNextFrameLocked(message []byte) []byte {
	if len(s.controlQueue) > 0 {
		extended := appendFrame(message, s.controlQueue[0])
		if len(extended) > maxSentMessageBytes {
			return message
		}
		if s.controlQueue = s.controlQueue[1:]; len(s.controlQueue) == 0 {
			s.controlQueue = nil
		}
		return extended
	}
	freeBytes := maxSentMessageBytes - maxStreamHeaderBytes - len(message)
	if freeBytes <= 0 || s.closeErr != nil {
		return message
	}
	for priority := range s.readyStreams {
		element := s.readyStreams[priority].Front()
		if element == nil || s.scriptProbe.isBusy && priority >= int(transport.PriorityMedia) {
			continue
		}
		if s.sentBytes == s.sendLimit {
			s.startCreditTimerLocked()
			break
		}
		st := element.Value.(*stream)
		byteCount := min(uint64(min(freeBytes, len(st.unsentData))), st.sendLimit-st.sentBytes, s.sendLimit-s.sentBytes)
		message = appendFrame(message, frame{frameType: typeStream, streamID: st.id, value: st.sentBytes, data: st.unsentData[:byteCount]})
		st.sentBytes += byteCount
		s.sentBytes += byteCount
		s.ignored.maxStreamBytes = max(s.ignored.maxStreamBytes, st.sentBytes)
		if st.unsentData = st.unsentData[byteCount:]; len(st.unsentData) == 0 {
			st.reportChangeLocked()
		}
		st.updateScheduleLocked()
		break
	}
	return message
}
