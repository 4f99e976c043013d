package clientquic

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/webtransport-go"
)

// streamSet holds the halves of a WebTransport session's streams, which its end must reset.
type streamSet struct {
	mutex   sync.Mutex // Guards the fields below.
	halves  []streamHalf
	isEnded bool
}

type streamHalf interface {
	isDone() bool
	reset()
}

type sendHalf struct {
	stream interface {
		CancelWrite(code quic.StreamErrorCode)
		Context() context.Context
	}
}

func (h sendHalf) isDone() bool { return h.stream.Context().Err() != nil }
func (h sendHalf) reset()       { h.stream.CancelWrite(webtransport.WTSessionGoneErrorCode) }

// receiveHalf records the end of its stream, which quic-go does not report.
type receiveHalf struct {
	libraryReceiveStream[quic.StreamErrorCode]
	hasEnded atomic.Bool
}

func (h *receiveHalf) isDone() bool { return h.hasEnded.Load() }
func (h *receiveHalf) reset()       { h.CancelRead(webtransport.WTSessionGoneErrorCode) }

func (h *receiveHalf) Read(buffer []byte) (int, error) {
	byteCount, err := h.libraryReceiveStream.Read(buffer)
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		h.hasEnded.Store(true)
	}
	return byteCount, err
}

func (h *receiveHalf) CancelRead(code quic.StreamErrorCode) {
	h.libraryReceiveStream.CancelRead(code)
	h.hasEnded.Store(true)
}

// addHalf forgets the halves that are done whenever the slice is full, which takes constant time on average.
func (s *streamSet) addHalf(half streamHalf) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isEnded {
		half.reset()
		return
	}
	if len(s.halves) == cap(s.halves) {
		s.halves = slices.DeleteFunc(s.halves, streamHalf.isDone)
		s.halves = append(make([]streamHalf, 0, 2*len(s.halves)+1), s.halves...)
	}
	s.halves = append(s.halves, half)
}

func (s *streamSet) resetAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, half := range slices.DeleteFunc(s.halves, streamHalf.isDone) {
		half.reset()
	}
	s.halves, s.isEnded = nil, true
}

func (c *HTTP3Connection) wrapSendHalf(inner interface {
	librarySendStream[quic.StreamErrorCode]
	Context() context.Context
},
) sendStream[quic.StreamErrorCode] {
	c.openStreams.addHalf(sendHalf{inner})
	return sendStream[quic.StreamErrorCode]{inner, c.getStreamOwner()}
}

func (c *HTTP3Connection) wrapReceiveHalf(inner libraryReceiveStream[quic.StreamErrorCode]) receiveStream[quic.StreamErrorCode] {
	half := &receiveHalf{libraryReceiveStream: inner}
	c.openStreams.addHalf(half)
	return receiveStream[quic.StreamErrorCode]{half, c.getStreamOwner()}
}
