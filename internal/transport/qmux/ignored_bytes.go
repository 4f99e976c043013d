package qmux

import (
	"strings"
	"time"
)

const (
	// The releases of @moq/qmux and of the Rust crate that ignore bytes are exactly those that speak this draft. The
	// earlier ones count every byte, and close a session that exceeds its limit. See journal/bugs/websocket-credit-lost.md.
	ignoringDraftPrefix = "qmux-02."
	// creditProbeInterval is how long a blocked session waits for MAX_DATA before a ping, and again after its answer.
	creditProbeInterval = 250 * time.Millisecond
	// confirmedProbeInterval replaces it for a client that has accepted a refund.
	confirmedProbeInterval = 25 * time.Millisecond
)

// ignoredBytes recovers the credit that @moq/qmux loses. It neither counts nor credits the bytes that reach a stream after it has
// cancelled it, and sends MAX_DATA only once half of its window is used. With half a window of such bytes, both sides wait for good.
// The session then exceeds the stated limit by half of what the client must have ignored.
type ignoredBytes struct {
	maxByteCount      uint64 // An upper bound of the ignored bytes that are not refunded.
	refundedByteCount uint64 // The part of Session.sendLimit that the client has not stated.
	maxStreamBytes    uint64 // The most that was sent on one stream.
	probeTimer        *time.Timer
}

// recordStopSendingLocked handles STOP_SENDING for st, which is nil if it is complete.
func (s *Session) recordStopSendingLocked(st *stream) {
	byteCount := s.ignored.maxStreamBytes
	if st != nil {
		byteCount = st.sentBytes
	}
	s.ignored.maxByteCount = min(s.ignored.maxByteCount+byteCount, s.countUncreditedBytesLocked(s.sendLimit))
}

// countUncreditedBytesLocked returns the sent bytes that limit shows neither as consumed nor as refunded.
func (s *Session) countUncreditedBytesLocked(limit uint64) uint64 {
	return s.sentBytes - min(limit-s.remoteParameters.maxData, s.sentBytes)
}

// applyMaxDataLocked also lowers maxByteCount, since statedLimit shows how much the client has consumed.
func (s *Session) applyMaxDataLocked(statedLimit uint64) {
	limit := statedLimit + s.ignored.refundedByteCount
	if limit > s.sendLimit {
		s.ignored.maxByteCount = min(s.ignored.maxByteCount, s.countUncreditedBytesLocked(limit))
		s.raiseSendLimitLocked(limit)
	}
}

// probeCreditLocked runs while data waits for sendLimit. The ping rules out a client whose script is busy, or whose input is still in flight.
func (s *Session) probeCreditLocked() {
	blockedLimit, probe := s.sendLimit, &s.scriptProbe
	var pingNumber uint64
	var wasAnswered bool
	interval := creditProbeInterval
	if s.ignored.refundedByteCount > 0 {
		interval = confirmedProbeInterval
	}
	s.ignored.probeTimer = time.AfterFunc(interval, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		switch refund := s.remoteParameters.maxData / 4; {
		case s.sendLimit != blockedLimit || s.closeErr != nil || !strings.HasPrefix(s.conn.Subprotocol(), ignoringDraftPrefix):
			return
		case s.ignored.maxByteCount <= 2*refund:
		case wasAnswered:
			s.ignored.maxByteCount -= refund
			s.ignored.refundedByteCount += refund
			s.raiseSendLimitLocked(s.sendLimit + refund)
			return
		case pingNumber > 0:
			wasAnswered = probe.answeredCount >= pingNumber
		case probe.answeredCount == probe.sentCount:
			s.queueScriptProbeLocked()
			pingNumber = probe.sentCount
		}
		s.ignored.probeTimer.Reset(interval)
	})
}
