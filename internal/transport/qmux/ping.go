package qmux

import (
	"context"
	"time"
)

// Ping implements transport.ClientSession. It returns at the next message or
// pong. A WebSocket ping exists in every QMux draft, and a browser answers it
// while the page's script is busy, which is not true of QMux's own ping.
func (s *Session) Ping(ctx context.Context) error {
	s.mutex.Lock()
	if s.receiveSignal == nil {
		s.receiveSignal = make(chan struct{})
	}
	receiveSignal := s.receiveSignal
	s.startPingLocked()
	s.mutex.Unlock()
	select {
	case <-receiveSignal:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}

// startPingLocked sends a ping unless one is unanswered: TCP retransmits that one.
func (s *Session) startPingLocked() {
	if s.isPingInFlight || s.closeErr != nil {
		return
	}
	s.isPingInFlight = true
	go func() {
		// The library closes the connection if a context ends during a write, so the caller's is unsuitable.
		err := s.conn.Ping(context.Background())
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.isPingInFlight = false
		if err == nil {
			s.recordArrivalLocked()
		}
	}()
}

func (s *Session) recordArrivalLocked() {
	s.lastReceiveTime = time.Now()
	if s.receiveSignal != nil {
		close(s.receiveSignal)
		s.receiveSignal = nil
	}
}

// queueKeepAliveLocked answers a message if nothing was sent for a quarter of the remote side's
// idle timeout. @moq/qmux pings only while it sends nothing else, and does not see WebSocket
// pings, so a publisher would time out. A repeated MAX_DATA is valid in every draft.
func (s *Session) queueKeepAliveLocked() {
	if s.remoteParameters == nil || s.isWriterRunning {
		return
	}
	timeout := s.remoteParameters.idleTimeoutMilliseconds
	if timeout > 0 && uint64(time.Since(s.lastSendTime).Milliseconds()) >= timeout/4 {
		s.queueFrameLocked(frame{frameType: typeMaxData, value: s.receiveCredit.limit})
	}
}

func (s *Session) checkIdleTimeout() {
	s.mutex.Lock()
	remaining := s.config.IdleTimeout - time.Since(s.lastReceiveTime)
	switch pingDelay := remaining - s.config.IdleTimeout/2; {
	case s.closeErr != nil:
	case pingDelay > 0:
		s.idleTimer.Reset(pingDelay)
	case remaining > 0:
		s.startPingLocked()
		s.idleTimer.Reset(remaining)
	default:
		defer s.abortSession(ErrIdleTimeout) // Runs after the unlock below.
	}
	s.mutex.Unlock()
}
