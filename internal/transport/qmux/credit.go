package qmux

import (
	"fmt"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// receiveCredit is a cumulative limit granted to the remote side, in bytes or streams.
type receiveCredit struct{ window, consumed, limit uint64 }

func newReceiveCredit(window uint64) receiveCredit {
	return receiveCredit{window: window, limit: window}
}

// releaseUnits records consumption and reports whether limit has risen and must be sent.
func (c *receiveCredit) releaseUnits(count uint64) bool {
	c.consumed += count
	// A low threshold keeps the remote side's credit usable while most of the
	// window is held by long-lived streams or unread data.
	if c.consumed+c.window-c.limit < max(1, (c.limit-c.consumed)/16) {
		return false
	}
	c.limit = c.consumed + c.window
	return true
}

func (s *Session) raiseSendLimitLocked(limit uint64) {
	if limit > s.sendLimit {
		s.sendLimit = limit
		s.stopCreditTimerLocked()
		s.startWriterLocked()
	}
}

// startCreditTimerLocked closes the session unless sendLimit rises, so that the client reconnects.
func (s *Session) startCreditTimerLocked() {
	if s.creditTimer == nil {
		s.probeCreditLocked()
		s.creditTimer = time.AfterFunc(s.config.IdleTimeout, func() {
			s.Close(transport.CodeReaderTooSlow, fmt.Sprintf("qmux: no MAX_DATA for %s", s.config.IdleTimeout))
		})
	}
}

func (s *Session) stopCreditTimerLocked() {
	if s.creditTimer != nil {
		s.creditTimer.Stop()
		s.creditTimer = nil
	}
}
