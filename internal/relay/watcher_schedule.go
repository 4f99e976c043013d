package relay

import "github.com/relaymesh/relaymesh/internal/core/timing"

// maxRoundOutputBytes takes the transport about a millisecond.
const maxRoundOutputBytes = 256 << 10

const (
	// outputCycleBytes take about 0.1 s. The writers that wait share them, and each turn has at least minOutputBytes, which fill a packet.
	outputCycleBytes = 16 << 20
	minOutputBytes   = 1 << 10
	// sessionOutputBytes wait in the transport for all writers of a session, which share its connection.
	sessionOutputBytes = 1 << 20
)

// The kinds of output.
const (
	outputLive = iota
	outputScan
	outputKindCount
)

// outputSchedule orders the announceWriters of one loop that have output. The table scans
// of new watchers must not delay the ends of others.
type outputSchedule struct {
	writers               [outputKindCount]fairQueue[*announceWriter]
	startsWithScan        bool
	hasLargeBlockingWrite bool // In this round.
}

func (w *announceWriter) getOutputKind() int {
	if w.isScanning {
		return outputScan
	}
	return outputLive
}

func (s *outputSchedule) addWriter(w *announceWriter) {
	kind := w.getOutputKind()
	s.writers[kind].pushItem(w.client.credential, &w.client.turns.writers[kind], w)
}

func (s *outputSchedule) hasWriters() bool {
	return s.writers[outputLive].hasItems() || s.writers[outputScan].hasItems()
}

func (s *outputSchedule) takeWriter(prefersScan bool) *announceWriter {
	if s.writers[outputScan].hasItems() && (prefersScan || !s.writers[outputLive].hasItems()) {
		return s.writers[outputScan].popItem()
	}
	return s.writers[outputLive].popItem()
}

// getTurnBytes returns the limit of the starts in the current turn of w.
func (s *outputSchedule) getTurnBytes(w *announceWriter) int {
	maxBytes := divideBytes(sessionOutputBytes, w.client.busyWatcherCount, minOutputBytes, maxChunkBytes/2)
	return divideBytes(outputCycleBytes, s.writers[w.getOutputKind()].itemCount+1, minOutputBytes, maxBytes)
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
		} else if now-writtenAt >= timing.Tick { // The logs grow without a turn.
			w.chargeMemoryLocked()
		}
	}
}
