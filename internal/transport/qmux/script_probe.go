package qmux

import "time"

// scriptProbeBytes is the output after which a publisher's script is probed again.
const scriptProbeBytes = 16 << 10

// scriptProbe detects a page whose script is busy: the browser answers a WebSocket ping, but an earlier QMux ping has no answer.
// A browser stops reading once it holds about 128 KiB for such a script, so further frames would block the pings of a publisher.
type scriptProbe struct {
	isEnabled        bool
	sentCount        uint64
	answeredCount    uint64
	sentBytesAtProbe uint64
	// needsPing is set from the QMux ping until the message that has it is written, at writeTime.
	needsPing bool
	writeTime time.Time
	isBusy    bool
}

// appendScriptProbeLocked begins an empty message with a QMux ping if one is due.
func (s *Session) appendScriptProbeLocked(message []byte) []byte {
	p := &s.scriptProbe
	if !p.isEnabled || p.answeredCount < p.sentCount || s.sentBytes-p.sentBytesAtProbe < scriptProbeBytes || s.closeErr != nil {
		return message
	}
	p.sentCount, p.sentBytesAtProbe, p.needsPing = p.sentCount+1, s.sentBytes, true
	return appendFrame(message, frame{frameType: typePingRequest, value: p.sentCount})
}

// queueScriptProbeLocked sends a QMux ping after the queued control frames. The previous ping must have its answer.
func (s *Session) queueScriptProbeLocked() {
	p := &s.scriptProbe
	p.sentCount, p.writeTime = p.sentCount+1, time.Now()
	s.queueFrameLocked(frame{frameType: typePingRequest, value: p.sentCount})
}

// completeScriptProbeLocked follows the write of each message.
func (s *Session) completeScriptProbeLocked() {
	if p := &s.scriptProbe; p.needsPing {
		p.needsPing, p.writeTime = false, time.Now()
		s.startPingLocked()
	}
}

// handlePong never holds back the frames of a client that has answered no QMux ping, since it may not implement them.
func (p *scriptProbe) handlePong(pingTime time.Time) {
	if p.answeredCount > 0 && p.answeredCount < p.sentCount && !p.needsPing && !pingTime.Before(p.writeTime) {
		p.isBusy = true
	}
}

func (s *Session) handlePingResponseLocked() {
	s.scriptProbe.answeredCount, s.scriptProbe.isBusy = s.scriptProbe.sentCount, false
	s.answerCondition.Broadcast()
	s.startWriterLocked()
}
