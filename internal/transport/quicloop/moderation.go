package quicloop

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/transport/quic"
)

// A wake-up costs more than the acknowledgement that causes it. While many clients send only
// small packets, their socket is therefore muted, and the loop reads it once per moderationInterval.
const (
	moderationInterval = time.Millisecond
	// minModeratedCount datagrams in one interval repay the timer.
	minModeratedCount = 4
	// maxModeratedBytes is the size of a datagram that may belong to a transfer, which a longer round trip would slow down.
	maxModeratedBytes = 256
)

// moderation is the state of the current interval. Only the loop goroutine uses it.
type moderation struct {
	startTime     time.Duration
	datagramCount int
	hasTransfer   bool
	isMuted       bool
}

func (m *moderation) countInput(datagramBytes int) {
	m.datagramCount, m.hasTransfer = m.datagramCount+1, m.hasTransfer || datagramBytes > maxModeratedBytes
}

func (m *moderation) countTurn(datagramCount int) { m.hasTransfer = m.hasTransfer || datagramCount > 1 }

// finishIteration updates isMuted, and returns when the loop must read the socket.
func (m *moderation) finishIteration(now time.Duration) (deadline time.Duration) {
	if elapsed := now - m.startTime; elapsed >= moderationInterval || m.hasTransfer {
		isBusy := time.Duration(m.datagramCount)*moderationInterval >= minModeratedCount*max(elapsed, moderationInterval)
		*m = moderation{startTime: now, isMuted: isBusy && !m.hasTransfer}
	}
	if m.isMuted {
		return m.startTime + moderationInterval
	}
	return quic.Never
}

// moderateInput ends an iteration, and returns the deadline for the next. isBatching mutes the socket whatever its input.
func (s *socket) moderateInput(now time.Duration, isBatching bool) (deadline time.Duration) {
	if !s.canMute {
		return quic.Never
	}
	wasMuted := s.isBatching || s.moderation.isMuted
	if deadline = quic.Never; isBatching {
		s.moderation = moderation{startTime: now}
	} else if s.endpoint.servesClients() {
		deadline = s.moderation.finishIteration(now)
	}
	if isBatching != s.isBatching {
		s.isBatching = isBatching
		s.SetTimestamping(isBatching)
	}
	if isMuted := isBatching || s.moderation.isMuted; isMuted != wasMuted {
		s.SetMuted(isMuted)
	}
	return deadline
}
