package quic

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
)

const (
	// streamWindow holds a whole table, so that its sender never waits for credit.
	// A window costs memory only while received data is unread.
	streamWindow     = 8 << 20
	connectionWindow = 32 << 20
	// creditStepBytes bounds the consumed data per MAX_DATA or MAX_STREAM_DATA frame. It is less than any reserve below.
	creditStepBytes = 1 << 20

	// Media leaves 1/4 of the peer's connection window unused, and announcements 1/16. Data
	// that the peer does not read therefore never blocks a stream of a higher priority.
	mediaReserveDivisor    = 4
	announceReserveDivisor = 16

	// Other implementations keep no such reserve. A peer without credit gets extraCreditBytes per extraCreditInterval,
	// which it spends on its most urgent streams, until the unread data exceeds connectionWindow by maxExtraCreditBytes.
	extraCreditBytes    = 32 << 10
	extraCreditInterval = 125 * time.Millisecond
	maxExtraCreditBytes = 16 << 20
)

// flowControl is the credit of a whole connection (RFC 9000, section 4.1).
type flowControl struct {
	sentBytes, sendLimit, peerWindow           int64
	receivedBytes, consumedBytes, receiveLimit int64
	// heldBytes is the sent data that send buffers hold: all from each stream's first unacknowledged byte on.
	heldBytes, maxHeldBytes int64
	window                  int64
	isLimitPending          bool
	nextExtraCreditTime     time.Duration
}

func (f *flowControl) getSendCredit(priority transport.Priority) int64 {
	credit := f.sendLimit - f.sentBytes
	switch {
	case priority > transport.PriorityAnnounce:
		credit -= f.peerWindow / mediaReserveDivisor
	case priority == transport.PriorityAnnounce:
		credit -= f.peerWindow / announceReserveDivisor
	}
	if priority > transport.PriorityAnnounce {
		credit = min(credit, f.maxHeldBytes-f.maxHeldBytes/announceReserveDivisor-f.heldBytes)
	}
	return max(min(credit, f.maxHeldBytes-f.heldBytes), 0)
}

func (f *flowControl) receiveBytes(byteCount int64) error {
	if f.receivedBytes += byteCount; f.receivedBytes > f.receiveLimit {
		return newTransportError(codeFlowControl, "received %d bytes of stream data, expected at most %d", f.receivedBytes, f.receiveLimit)
	}
	return nil
}

func (f *flowControl) consumeBytes(byteCount int64) {
	if f.consumedBytes += byteCount; f.consumedBytes+f.window-f.receiveLimit >= getCreditStep(f.window) {
		f.renewCredit()
	}
}

func (f *flowControl) renewCredit() {
	f.receiveLimit, f.isLimitPending = max(f.receiveLimit, f.consumedBytes+f.window), true
}

// getExtraCreditTime returns when grantExtraCredit is due, or Never.
func (f *flowControl) getExtraCreditTime() time.Duration {
	if f.receivedBytes < f.receiveLimit || f.receiveLimit-f.consumedBytes >= connectionWindow+maxExtraCreditBytes {
		return Never
	}
	return f.nextExtraCreditTime
}

func (f *flowControl) grantExtraCredit(now time.Duration) {
	if now >= f.getExtraCreditTime() {
		f.receiveLimit += extraCreditBytes
		f.isLimitPending, f.nextExtraCreditTime = true, now+extraCreditInterval
	}
}
