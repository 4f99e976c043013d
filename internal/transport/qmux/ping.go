package qmux

import (
	"context"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport/liveness"
)

// maxPendingPings covers a ping at each of the relay's ticks for a round trip of 2 s.
const maxPendingPings = 8

// Ping implements transport.ClientSession.
func (s *Session) Ping(ctx context.Context) (aliveTime time.Time, err error) {
	return s.pinger.Ping(ctx)
}

// GetPinger implements transport.ClientSession.
func (s *Session) GetPinger() *liveness.Pinger { return &s.pinger }

// sendProbe sends a WebSocket ping. It exists in every QMux draft, and a browser answers
// it while the page's script is busy, which is not true of QMux's own ping.
func (s *Session) sendProbe() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startPingLocked()
}

func (s *Session) getMeasurement() liveness.Measurement {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.measurement
}

func (s *Session) startPingLocked() {
	if s.pendingPingCount >= maxPendingPings || s.closeErr != nil {
		return
	}
	s.pendingPingCount++
	go func() {
		sendTime := time.Now()
		// The library closes the connection if a context ends during a write, so the caller's is unsuitable.
		err := s.conn.Ping(context.Background())
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.pendingPingCount--
		if err == nil {
			s.recordArrivalLocked()
			roundTrip := s.lastReceiveTime.Sub(sendTime)
			s.measurement.SampleID++
			s.measurement.LatestRoundTrip, s.measurement.ExpectedRoundTrip = roundTrip, roundTrip
		}
	}()
}

func (s *Session) recordArrivalLocked() {
	s.lastReceiveTime = time.Now()
	s.measurement.InputCount++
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
		defer s.abortSession(errIdleTimeout) // Runs after the unlock below.
	}
	s.mutex.Unlock()
}
