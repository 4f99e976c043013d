package relay

import "github.com/relaymesh/relaymesh/internal/core/timing"

// maxRoundOutputBytes takes the transport about a millisecond.
const maxRoundOutputBytes = 256 << 10

// outputSchedule orders the announceWriters of one loop that have output. The table scans
// of new watchers must not delay the ends of others, and sessions get equal shares of them.
type outputSchedule struct {
	liveWriters fifo[*announceWriter]
	// scanningClients are those whose client.scanningWriters is not empty.
	scanningClients       fifo[*client]
	hasLargeBlockingWrite bool // In this round.
}

func (s *outputSchedule) addWriter(w *announceWriter) {
	if !w.isScanning {
		s.liveWriters.pushItems(w)
		return
	}
	if !w.client.scanningWriters.hasItems() {
		s.scanningClients.pushItems(w.client)
	}
	w.client.scanningWriters.pushItems(w)
}

func (s *outputSchedule) hasWriters() bool {
	return s.liveWriters.hasItems() || s.scanningClients.hasItems()
}

func (s *outputSchedule) takeWriter(prefersScan bool) *announceWriter {
	if !s.scanningClients.hasItems() || s.liveWriters.hasItems() && !prefersScan {
		return s.liveWriters.popItem()
	}
	c := s.scanningClients.popItem()
	w := c.scanningWriters.popItem()
	if c.scanningWriters.hasItems() {
		s.scanningClients.pushItems(c)
	}
	return w
}

// writeOutputsLocked begins with a scan, if there is one, so that neither kind starves.
func (l *clientLoop) writeOutputsLocked(now timing.Time) (dueAt timing.Time) {
	outputBytes, isFirst := 0, true
	runPhase(now, func() bool { return l.hasWriters() && outputBytes < maxRoundOutputBytes }, func() {
		outputBytes += l.takeWriter(isFirst).writeOutputLocked()
		isFirst = false
	})
	if l.hasWriters() {
		return now
	}
	return timing.Infinity
}

// closeStalledClientsLocked runs at each tick.
func (r *Relay) closeStalledClientsLocked(now timing.Time) {
	for w, writtenAt := range r.pendingOutputs {
		if now-writtenAt >= r.stallTimeout {
			delete(r.pendingOutputs, w)
			w.client.closeSession(errStalled)
		}
	}
}
