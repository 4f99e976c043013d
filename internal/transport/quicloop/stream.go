package quicloop

import (
	"os"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
)

// stream implements the blocking stream interfaces. Each half takes one caller of Read or Write at a time.
// Its fields are guarded by Loop.mutex.
type stream struct {
	conn           *Conn
	state          *quic.Stream
	reader, writer waiter
	polling        *polling // Nil until either half is handed to the loop.
}

// waiter is the goroutine that is blocked on one half of a stream.
type waiter struct {
	wakeUp   chan struct{} // Nil until the first wait.
	deadline time.Time
}

func (w *waiter) notifyWaiter() {
	select {
	case w.wakeUp <- struct{}{}:
	default:
	}
}

func (w *waiter) isExpired() bool { return !w.deadline.IsZero() && time.Until(w.deadline) <= 0 }

// waitLocked releases mutex until a notification or the deadline.
func (w *waiter) waitLocked(mutex *sync.Mutex) {
	if w.wakeUp == nil {
		w.wakeUp = make(chan struct{}, 1)
	}
	if !w.deadline.IsZero() {
		defer time.AfterFunc(time.Until(w.deadline), w.notifyWaiter).Stop()
	}
	mutex.Unlock()
	<-w.wakeUp
	mutex.Lock()
}

func (c *Conn) wrapStreamLocked(state *quic.Stream) *stream {
	wrapped := &stream{conn: c, state: state}
	state.Observer = wrapped
	return wrapped
}

func (s *stream) Read(buffer []byte) (_ int, err error) {
	defer s.conn.lockLoop().unlockLoop(&err)
	for !s.reader.isExpired() {
		data, err := s.state.Peek()
		if len(data) > 0 || len(buffer) == 0 {
			byteCount := copy(buffer, data)
			s.state.Discard(byteCount)
			s.conn.sendControlFramesLocked()
			return byteCount, nil
		}
		if err != nil {
			return 0, err
		}
		s.reader.waitLocked(&s.conn.loop.mutex)
	}
	return 0, os.ErrDeadlineExceeded
}

// Write returns once all but about one packet of data has been sent.
func (s *stream) Write(data []byte) (_ int, err error) {
	defer s.conn.lockLoop().unlockLoop(&err)
	if s.writer.isExpired() {
		return 0, os.ErrDeadlineExceeded
	}
	err = s.state.Lend(data)
	s.conn.activateLocked()
	if err != nil {
		return 0, err
	}
	for s.state.GetBorrowedBytes() > 0 {
		if err = s.state.GetWriteError(); err == nil && s.writer.isExpired() {
			err = os.ErrDeadlineExceeded
		}
		if err != nil {
			byteCount := len(data) - s.state.GetBorrowedBytes()
			s.state.Reclaim()
			s.conn.activateLocked()
			return byteCount, err
		}
		s.writer.waitLocked(&s.conn.loop.mutex)
	}
	return len(data), nil
}

func (s *stream) Close() (err error) {
	defer s.conn.lockLoop().unlockLoop(&err)
	s.state.Finish()
	s.conn.activateLocked()
	return nil
}

func (s *stream) CancelWrite(code transport.ErrorCode) {
	defer s.conn.lockLoop().unlockLoop(nil)
	s.state.CancelWrite(transport.ConvertStreamCode(s.conn.protocol, code))
	s.conn.sendControlFramesLocked()
}

func (s *stream) CancelRead(code transport.ErrorCode) {
	defer s.conn.lockLoop().unlockLoop(nil)
	s.state.CancelRead(transport.ConvertStreamCode(s.conn.protocol, code))
	s.conn.sendControlFramesLocked()
}

func (s *stream) SetPriority(priority transport.Priority) {
	defer s.conn.lockLoop().unlockLoop(nil)
	if s.state.SetPriority(priority); s.state.GetUnsentBytes() > 0 {
		s.conn.activateLocked()
	}
}

func (s *stream) SetReadDeadline(deadline time.Time) error { return s.setDeadline(&s.reader, deadline) }
func (s *stream) SetWriteDeadline(deadline time.Time) error {
	return s.setDeadline(&s.writer, deadline)
}

func (s *stream) setDeadline(half *waiter, deadline time.Time) (err error) {
	defer s.conn.lockLoop().unlockLoop(&err)
	half.deadline = deadline
	half.notifyWaiter()
	return nil
}
