package qmux

import (
	"context"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport/liveness"
)

const (
	// maxPendingPings covers a round trip of 3 s.
	maxPendingPings = 32
	// minPingInterval applies while a ping has no answer. TCP loses none, so more would add nothing.
	minPingInterval = 100 * time.Millisecond
	// A pong has waited in the client's send buffer if it follows minQueueBytes and is minQueueDelay later than the fastest one.
	minQueueBytes = 4 << 10
	minQueueDelay = 50 * time.Millisecond
)

// Ping implements transport.ClientSession.
func (s *Session) Ping(ctx context.Context) (aliveTime time.Time, err error) {
	return s.pinger.Ping(ctx)
}

// GetPinger implements transport.ClientSession.
func (s *Session) GetPinger() *liveness.Pinger { return &s.pinger }

// WaitForRetransmissions implements transport.ClientSession. It returns once the client has answered a ping that follows the data.
// TCP keeps the order of all streams, but after a stall, or behind a busy script, earlier and later data are read together.
func (s *Session) WaitForRetransmissions(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.ctx, func() { cancel(context.Cause(s.ctx)) })()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer context.AfterFunc(ctx, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.answerCondition.Broadcast()
	})()
	probe, hasScriptProbe := &s.scriptProbe, s.conn.Subprotocol() != singleFrameSubprotocol
	for startTime, pingNumber := time.Now(), probe.sentCount+1; ctx.Err() == nil; s.answerCondition.Wait() {
		switch {
		case hasScriptProbe && probe.answeredCount >= pingNumber, !hasScriptProbe && !s.answeredPingTime.Before(startTime):
			return nil
		case hasScriptProbe && probe.answeredCount == probe.sentCount:
			s.queueScriptProbeLocked()
		case !hasScriptProbe && len(s.pingTimes) == 0:
			s.startPingLocked()
		}
	}
	return context.Cause(ctx)
}

// sendProbe sends a WebSocket ping. It exists in every QMux draft, and a browser answers
// it while the page's script is busy, which is not true of QMux's own ping.
func (s *Session) sendProbe() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.scriptProbe.isEnabled = s.conn.Subprotocol() != singleFrameSubprotocol // That draft has no ping.
	if count := len(s.pingTimes); count == 0 || time.Since(s.pingTimes[count-1]) >= minPingInterval {
		s.startPingLocked()
	}
}

func (s *Session) getMeasurement() liveness.Measurement {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.measurement
}

func (s *Session) startPingLocked() {
	if len(s.pingTimes) >= maxPendingPings || s.closeErr != nil {
		return
	}
	sendTime, receivedBytes := time.Now(), s.receivedBytes
	s.pingTimes = append(s.pingTimes, sendTime)
	go func() {
		// The library closes the connection if a context ends during a write, so the caller's is unsuitable.
		ctx, cancel := context.WithTimeout(context.Background(), s.config.IdleTimeout+closeTimeout)
		defer cancel()
		if s.conn.Ping(ctx) == nil {
			s.handlePong(sendTime, receivedBytes)
		}
	}()
}

// handlePong also settles the earlier pings, which a client need not answer (RFC 6455, section 5.5.3).
// receivedBytes is the value of that field at sendTime.
func (s *Session) handlePong(sendTime time.Time, receivedBytes uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordArrivalLocked()
	s.pingTimes = slices.DeleteFunc(s.pingTimes, func(pingTime time.Time) bool { return !pingTime.After(sendTime) })
	roundTrip := s.lastReceiveTime.Sub(sendTime)
	s.measurement.SampleID++
	s.measurement.LatestRoundTrip, s.measurement.ExpectedRoundTrip = roundTrip, roundTrip
	// A browser's pong passes the messages that wait for room in the send buffer.
	s.minRoundTrip = min(s.minRoundTrip, roundTrip)
	s.measurement.DataPacketCount++
	if s.receivedBytes-receivedBytes < minQueueBytes || roundTrip-s.minRoundTrip < minQueueDelay {
		s.measurement.ShortDataPacketCount++
	}
	s.scriptProbe.handlePong(sendTime)
	s.answeredPingTime = sendTime
	s.answerCondition.Broadcast()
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
