package quic

import (
	"math/bits"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
)

const (
	lowestPriority = transport.Priority(7)
	// streamCreditList holds the streams that wait for their own flow control credit. They only count toward a backlog.
	streamCreditList = 2 * listIndex(lowestPriority+1)
	// A connection is backlogged once it has had more than maxShortQueueLength streams to send for maxBurstDuration.
	maxShortQueueLength = 64
	maxBurstDuration    = 100 * time.Millisecond
)

// listIndex selects a list. Each priority has two: first the streams that have found the connection without credit, and then the others.
type listIndex uint8

func getBlockedList(priority transport.Priority) listIndex { return 2 * listIndex(priority) }
func getReadyList(priority transport.Priority) listIndex   { return 2*listIndex(priority) + 1 }

// schedulerLink places a stream in one circular list. next is nil if it is in none.
type schedulerLink struct {
	previous, next *Stream
	list           listIndex
}

// scheduler holds the streams that have something to send, in round-robin lists.
type scheduler struct {
	heads        [streamCreditList + 1]*Stream
	nonEmptyBits uint32
	streamCount  int
	// backlogTime is when the current burst becomes a backlog, or 0 without a burst.
	backlogTime  time.Duration
	isBacklogged bool
}

func (s *scheduler) updateBacklog(now time.Duration) {
	if s.streamCount <= maxShortQueueLength {
		s.backlogTime = 0
	} else if s.backlogTime == 0 {
		s.backlogTime = now + maxBurstDuration
	}
	s.isBacklogged = s.backlogTime != 0 && now >= s.backlogTime
}

// getNextStream returns the first stream of the highest priority that is not known to lack credit, or nil if that is below lowest.
func (t *streamTable) getNextStream(lowest transport.Priority) *Stream {
	for lists := t.scheduler.nonEmptyBits & (1<<(2*(lowest+1)) - 1); lists != 0; lists &= lists - 1 {
		list := listIndex(bits.TrailingZeros32(lists))
		if priority := transport.Priority(list / 2); list == getReadyList(priority) || t.flow.getSendCredit(priority) > 0 {
			return t.scheduler.heads[list]
		}
	}
	return nil
}

// appendStream moves stream to the end of list.
func (s *scheduler) appendStream(stream *Stream, list listIndex) {
	s.removeStream(stream)
	s.streamCount++
	if head := s.heads[list]; head != nil {
		stream.link = schedulerLink{head.link.previous, head, list}
		head.link.previous.link.next, head.link.previous = stream, stream
	} else {
		stream.link, s.heads[list] = schedulerLink{stream, stream, list}, stream
		s.nonEmptyBits |= 1 << list
	}
}

// prependStream moves stream to the start of list.
func (s *scheduler) prependStream(stream *Stream, list listIndex) {
	s.appendStream(stream, list)
	s.heads[list] = stream
}

func (s *scheduler) removeStream(stream *Stream) {
	link := stream.link
	switch {
	case link.next == nil:
		return
	case link.next == stream:
		s.heads[link.list] = nil
		s.nonEmptyBits &^= 1 << link.list
	case s.heads[link.list] == stream:
		s.heads[link.list] = link.next
	}
	link.previous.link.next, link.next.link.previous = link.next, link.previous
	stream.link = schedulerLink{}
	s.streamCount--
}
