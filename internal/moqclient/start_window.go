package moqclient

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/mediawire"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// A relay renews no lease of a publisher whose announcements it has yet to read, since ends may be among them.
// A large table is therefore sent in windows, each once the relay has read the previous one.

const (
	minWindowStarts = 2048
	// Each window costs a round trip, which a publisher that has lost its relay cannot spare. A drain
	// leaves more time, and moves several publishers at once, so the first window after a GOAWAY is smaller.
	firstWindowStarts       = 1 << 16
	firstGoawayWindowStarts = 1 << 14
	// windowDuration is the time that a window should take beyond a round trip. Evidence that is late by this much is still timely.
	windowDuration  = 400 * time.Millisecond
	maxWindowGrowth = 4
)

// startWindow counts the consecutive starts of one announce stream. It is guarded by the Publisher's mutex.
type startWindow struct {
	size, sentCount int
	startTime       time.Time
	// awaitedCount is the activeCount that the relay must have read before the next window begins, or 0.
	awaitedCount uint64
}

func (w *startWindow) hasRoom() bool { return w.sentCount < max(w.size, minWindowStarts) }

func (w *startWindow) countStart() {
	if w.sentCount++; w.sentCount == 1 {
		w.startTime = time.Now()
	}
}

// beginNext sizes the next window by the time that the relay has needed for this one.
func (w *startWindow) beginNext(roundTrip time.Duration) {
	readDuration := max(time.Since(w.startTime)-roundTrip, windowDuration/maxWindowGrowth)
	*w = startWindow{size: int(time.Duration(w.sentCount) * windowDuration / readDuration)}
}

// reviewWindowLocked follows each output of a. Only a relay with records confirms starts, and only those of its first request.
func (a *announcer) reviewWindowLocked() {
	switch w := &a.window; {
	case w.awaitedCount != 0:
	case len(a.announcedNumbers) == 0 || a != a.session.announcer || !a.session.HasRecords():
		w.sentCount = 0
	case !w.hasRoom():
		w.awaitedCount = a.activeCount
		a.session.requestReadCount(a.activeCount)
	}
}

// requestReadCount makes the relay send a Binding once it has read activeCount starts. No broadcast has its name.
func (s *Session) requestReadCount(activeCount uint64) {
	l := s.link
	l.endpoint.loop.Post(func() {
		if l.isOpen() {
			l.records.SendMessage(mediawire.BindingRequest{Broadcast: v1.EchoSuffix, ActiveNumber: activeCount})
		}
	})
}

// handleReadCount takes the ActiveNumber of a Binding.
func (s *Session) handleReadCount(readCount uint64) {
	s.publisher.mutex.Lock()
	defer s.publisher.mutex.Unlock()
	a := s.announcer
	if a == nil || a.result != nil {
		return
	}
	if a.readCount = max(a.readCount, readCount); a.window.awaitedCount != 0 && a.readCount >= a.window.awaitedCount {
		var roundTrip time.Duration
		if client, isClient := s.transport.(transport.ClientSession); isClient {
			roundTrip = client.GetPinger().GetMeasurement().ExpectedRoundTrip
		}
		a.window.beginNext(roundTrip)
		a.notifyWriterLocked()
	}
}
