package udploop

import (
	"cmp"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxClockStep is the change of the wall clock from which the kernel's timestamps are not used.
const maxClockStep = time.Millisecond

// receiveQueue reads one socket of a port.
type receiveQueue struct {
	call messageCall
	// emptiedAt precedes the arrival of all datagrams in the queue that have a timestamp. It is zero while timestamps are off.
	emptiedAt time.Time
}

// appendMessages sets the Wait of each message that has a timestamp, unless the wall clock may have been set since.
func (q *receiveQueue) appendMessages(descriptor uintptr, messages []Message) (extended []Message, hasMore bool) {
	messageCount, _ := q.call.invokeCall(unix.SYS_RECVMMSG, descriptor, len(q.call.headers))
	if messageCount == 0 {
		return messages, false
	}
	var now time.Time
	var maxWait time.Duration
	if !q.emptiedAt.IsZero() {
		now = time.Now()
		if maxWait = now.Sub(q.emptiedAt); (now.Round(0).Sub(q.emptiedAt) - maxWait).Abs() > maxClockStep {
			maxWait = 0
		}
	}
	for index := range messageCount {
		message, arrivalTime := q.call.takeMessage(index)
		if !arrivalTime.IsZero() {
			message.Wait = max(min(now.Sub(arrivalTime), maxWait), 0)
		}
		messages = append(messages, message)
	}
	if hasMore = messageCount == len(q.call.headers); !hasMore {
		q.emptiedAt = now
	}
	return messages, hasMore
}

// Receive reads the routine queue last, so that it gets the datagrams which were sent before the others.
func (s *systemSocket) Receive() (messages []Message, hasMore bool) {
	s.hasWoken.Store(false)
	s.messages, hasMore = s.input.appendMessages(s.descriptor, s.messages[:0])
	if s.routine == nil {
		return s.messages, hasMore
	}
	otherCount := len(s.messages)
	messages, hasMoreRoutine := s.routine.appendMessages(uintptr(s.routine.descriptor), s.messages)
	if s.messages = messages; otherCount > 0 && otherCount < len(s.messages) {
		rotateMessages(s.messages, otherCount)
		if !s.input.emptiedAt.IsZero() {
			slices.SortStableFunc(s.messages, func(a, b Message) int { return cmp.Compare(b.Wait, a.Wait) })
		}
	}
	return s.messages, hasMore || hasMoreRoutine
}

// rotateMessages moves the first count messages to the end.
func rotateMessages(messages []Message, count int) {
	slices.Reverse(messages[:count])
	slices.Reverse(messages[count:])
	slices.Reverse(messages)
}

// SetTimestamping implements Socket. If the kernel refuses the option, each Wait stays 0.
func (s *systemSocket) SetTimestamping(isEnabled bool) {
	var value int32
	if s.input.emptiedAt = (time.Time{}); isEnabled {
		value, s.input.emptiedAt = 1, time.Now()
	}
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, s.descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}
