package relay

import "github.com/relaymesh/relaymesh/internal/core/timing"

// maxRoundOutputBytes takes the transport about a millisecond.
const maxRoundOutputBytes = 256 << 10

// The kinds of output.
const (
	outputLive = iota
	outputScan
	outputKindCount
)

// outputSchedule orders the announceWriters of one loop that have output. The table scans
// of new watchers must not delay the ends of others. Within each kind, sessions take turns.
type outputSchedule struct {
	// clients are those whose client.readyWriters of that kind is not empty.
	clients               [outputKindCount]fifo[*client]
	startsWithScan        bool
	hasLargeBlockingWrite bool // In this round.
}

func (s *outputSchedule) addWriter(w *announceWriter) {
	kind := outputLive
	if w.isScanning {
		kind = outputScan
	}
	if !w.client.readyWriters[kind].hasItems() {
		s.clients[kind].pushItems(w.client)
	}
	w.client.readyWriters[kind].pushItems(w)
}

func (s *outputSchedule) hasWriters() bool {
	return s.clients[outputLive].hasItems() || s.clients[outputScan].hasItems()
}

func (s *outputSchedule) takeWriter(prefersScan bool) *announceWriter {
	kind := outputLive
	if s.clients[outputScan].hasItems() && (prefersScan || !s.clients[outputLive].hasItems()) {
		kind = outputScan
	}
	c := s.clients[kind].popItem()
	w := c.readyWriters[kind].popItem()
	if c.readyWriters[kind].hasItems() {
		s.clients[kind].pushItems(c)
	}
	return w
}

// writeOutputsLocked begins every second round with a scan, so that neither kind starves if one step uses up a round.
func (l *clientLoop) writeOutputsLocked(now timing.Time) (dueAt timing.Time) {
	l.startsWithScan = !l.startsWithScan
	outputBytes, isFirst := 0, l.startsWithScan
	runPhase(now, func() bool { return l.hasWriters() && outputBytes < maxRoundOutputBytes }, func() {
		w := l.takeWriter(isFirst)
		isFirst = false
		defer w.client.recoverPanic()
		outputBytes += w.writeOutputLocked()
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
