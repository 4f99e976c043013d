package quic

import (
	"math/rand/v2"
	"slices"
)

// The distance to the next skipped number is random, and up to the count of earlier packets within these bounds.
const (
	minSkipDistance = 32
	maxSkipDistance = 1024
)

// packetSkips are packet numbers that are never sent. They expose a receiver that acknowledges
// packets before their arrival in order to enlarge the congestion window (RFC 9000, section 21.4).
type packetSkips struct {
	next   int64    // 0 if no number is skipped.
	recent [4]int64 // The newest first, or 0. They outlast their records.
}

func (s *packetSkips) scheduleSkip(number int64) {
	s.next = number + 2 + rand.Int64N(min(max(number, minSkipDistance), maxSkipDistance))
}

// skipNumberIfDue precedes each short packet.
func (s *packetSkips) skipNumberIfDue(sent *sentPackets) {
	if number := sent.packets.end; number == s.next && number > 0 {
		sent.packets.pushBack(sentPacket{isResolved: true, isSkipped: true})
		copy(s.recent[1:], s.recent[:])
		s.recent[0] = number
		s.scheduleSkip(number)
	}
}

func (s *packetSkips) hasNumberIn(numbers interval) bool {
	return numbers.start <= s.recent[0] &&
		slices.ContainsFunc(s.recent[:], func(number int64) bool { return number > 0 && numbers.start <= number && number < numbers.end })
}

func newSkipError(numbers interval) error {
	return newTransportError(codeProtocolViolation, "acknowledged packets %d to %d, of which one was never sent", numbers.start, numbers.end-1)
}
