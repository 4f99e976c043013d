package quicloop

import (
	"bytes"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport/udploop"
)

// pathDelay is the one-way delay between two hostSockets.
const pathDelay = time.Millisecond

// hostSocket is a udploop.Socket in virtual time, on a host where each wake-up waits schedulingDelay for a core.
type hostSocket struct {
	address netip.AddrPort
	remote  *hostSocket
	wakeUp  chan struct{}

	mutex                  sync.Mutex // Guards the fields below.
	schedulingDelay        time.Duration
	queue                  []queuedDatagram
	isMuted, hasTimestamps bool
	wakeUpCount            int
}

type queuedDatagram struct {
	data        []byte
	arrivalTime time.Time
}

func newHostSockets() (first, second *hostSocket) {
	first = &hostSocket{address: netip.MustParseAddrPort("192.0.2.1:1"), wakeUp: make(chan struct{}, 1)}
	first.remote = &hostSocket{address: netip.MustParseAddrPort("192.0.2.2:1"), wakeUp: make(chan struct{}, 1), remote: first}
	return first, first.remote
}

func (s *hostSocket) runLocked(run func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	run()
}

func (s *hostSocket) Run(iterate func() (deadline time.Time, isDone bool)) {
	for deadline, isDone := iterate(); !isDone; deadline, isDone = iterate() {
		if time.Until(deadline) <= 0 {
			continue
		}
		select {
		case <-s.wakeUp:
		case <-time.After(time.Until(deadline)):
		}
		var delay time.Duration
		s.runLocked(func() { s.wakeUpCount, delay = s.wakeUpCount+1, s.schedulingDelay })
		time.Sleep(delay)
		select { // The iteration serves all events so far.
		case <-s.wakeUp:
		default:
		}
	}
}

func (s *hostSocket) Receive() (messages []udploop.Message, hasMore bool) {
	s.runLocked(func() {
		for _, datagram := range s.queue {
			message := udploop.Message{Path: udploop.Path{Remote: s.remote.address}, Data: datagram.data, SegmentBytes: len(datagram.data)}
			if s.hasTimestamps {
				message.Wait = time.Since(datagram.arrivalTime)
			}
			messages = append(messages, message)
		}
		s.queue = nil
	})
	return messages, false
}

func (s *hostSocket) Send(messages []udploop.Message) {
	var datagrams []queuedDatagram
	for _, message := range messages {
		for data := range slices.Chunk(bytes.Clone(message.Data), message.SegmentBytes) {
			datagrams = append(datagrams, queuedDatagram{data, time.Now().Add(pathDelay)})
		}
	}
	time.AfterFunc(pathDelay, func() {
		s.remote.runLocked(func() {
			s.remote.queue = append(s.remote.queue, datagrams...)
			s.remote.reportInputLocked()
		})
	})
}

func (s *hostSocket) reportInputLocked() {
	if !s.isMuted && len(s.queue) > 0 {
		s.Interrupt()
	}
}

func (s *hostSocket) SetMuted(isMuted bool) {
	s.runLocked(func() {
		s.isMuted = isMuted
		s.reportInputLocked()
	})
}

func (s *hostSocket) Interrupt() {
	select {
	case s.wakeUp <- struct{}{}:
	default:
	}
}

// HasWoken is that of a socket other than the loop's first, which an interrupt does not wake.
func (s *hostSocket) HasWoken() (hasWoken bool) {
	s.runLocked(func() { hasWoken = !s.isMuted })
	return hasWoken
}

func (s *hostSocket) SetTimestamping(isEnabled bool) {
	s.runLocked(func() { s.hasTimestamps = isEnabled })
}

func (s *hostSocket) RunIteration()                  { s.Interrupt() }
func (*hostSocket) SeparateRoutineInput(uint32) bool { return false }
func (*hostSocket) EnableMuting() bool               { return true }
func (*hostSocket) Close() error                     { return nil }
