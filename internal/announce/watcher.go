package announce

import (
	"slices"
	"strings"

	"github.com/relaymesh/relaymesh/internal/routing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// WatcherConfig describes a subscriber's ANNOUNCE_REQUEST.
type WatcherConfig struct {
	Prefix     string // Normalized.
	ExcludeHop uint64 // Broadcasts whose hop list has this ID are not started. Zero for none.
	// RepeatsStarts asks for another Active, without an Ended, when a twin from another origin continues a broadcast.
	RepeatsStarts bool
	// Wake asks for AppendOutput to be called. It is not called again before that.
	Wake func()
}

// Watcher produces the moq-lite-04 announcements of one prefix. A slow reader gets
// only the latest state, so its memory is bounded by the table's size.
type Watcher struct {
	announcer *Announcer
	group     *watcherGroup
	config    WatcherConfig
	position  int // In its group.

	isAwake bool
	// Publications are held by their Index, and checked again when they are output.
	active indexSet // Those whose Active was output, and whose Ended is not queued.
	ends   [][]byte // Encoded messages. They precede all starts.
	starts []uint32
	queued indexSet // The members of starts and heldStarts.

	// The initial scan continues at nextIndex for the empty prefix, and at nextName for any other.
	isScanning bool
	nextIndex  uint32
	nextName   string

	lateEndGate
}

// scanQuantum is the number of publications that the initial scan queues at once.
const scanQuantum = 256

// HasStarted reports whether the Active of the publication with this Index was output, and its Ended is not queued.
func (w *Watcher) HasStarted(index uint32) bool { return w.active.hasIndex(index) }

func (w *Watcher) wakeReader() {
	if !w.isAwake {
		w.isAwake = true
		w.config.Wake()
	}
}

func (w *Watcher) queueStart(index uint32) {
	if w.queued.addIndex(index) {
		w.starts = append(w.starts, index)
		w.wakeReader()
	}
}

// queueEnd extends the last slice if encoded follows it in memory.
func (w *Watcher) queueEnd(encoded []byte) {
	if count := len(w.ends); count > 0 {
		if last := w.ends[count-1]; cap(last) > len(last) && &last[:cap(last)][len(last)] == &encoded[0] {
			w.ends[count-1] = last[:len(last)+len(encoded)]
			return
		}
	} else {
		w.group.readerCount++
	}
	w.ends = append(w.ends, encoded)
	w.wakeReader()
}

// AppendOutput appends whole messages until it has appended limit bytes or more.
// The caller repeats it until it appends nothing.
func (w *Watcher) AppendOutput(output []byte, limit int) []byte {
	w.isAwake = true // The scan queues starts.
	defer func() { w.isAwake = false }()
	for limit += len(output); len(output) < limit; {
		switch {
		case len(w.ends) > 0:
			output = append(output, w.ends[0]...)
			if w.ends[0], w.ends = nil, w.ends[1:]; len(w.ends) == 0 {
				w.group.readerCount--
				w.handleEndsOutput()
			}
		case len(w.starts) > 0:
			w.queued.removeIndex(w.starts[0])
			output, w.starts = w.appendStart(output, w.starts[0]), w.starts[1:]
		case !w.continueScan():
			w.ends, w.starts = nil, nil
			return output
		}
	}
	return output
}

// continueScan queues the next matches of the initial scan. It reports false if there are none for now.
func (w *Watcher) continueScan() bool {
	a, prefix := w.announcer, w.config.Prefix
	if !w.isScanning {
		return false
	}
	if prefix != "" && !a.sortNames() {
		a.waitingWatchers = append(a.waitingWatchers, w)
		return false
	}
	remainingCount := scanQuantum
	if w.isScanning = false; prefix == "" {
		for index := range a.announced.IterateFrom(w.nextIndex) {
			if remainingCount--; remainingCount < 0 {
				w.isScanning, w.nextIndex = true, index
				break
			}
			w.queueStart(index)
		}
		return true
	}
	if p := a.FindAnnounced([]byte(prefix)); p != nil && w.nextName == prefix {
		w.queueStart(p.Index)
	}
	directory := prefix + "/"
	a.sorted.Ascend(&routing.Publication{Name: max(w.nextName, directory)}, func(p *routing.Publication) bool {
		if !strings.HasPrefix(p.Name, directory) {
			return false
		}
		if remainingCount--; remainingCount < 0 {
			w.isScanning, w.nextName = true, strings.Clone(p.Name)
			return false
		}
		w.queueStart(p.Index)
		return true
	})
	return true
}

func (w *Watcher) appendStart(output []byte, index uint32) []byte {
	a := w.announcer
	p := a.table.GetPublication(index)
	if p == nil || !p.IsAnnounced() {
		return output
	}
	suffix, isMatch := v1.CutPrefix(p.Name, w.config.Prefix)
	if !isMatch {
		return output
	}
	chain, relayID, excluded := p.GetChain(), a.table.GetRelayID(), w.config.ExcludeHop
	switch {
	case excluded != 0 && (excluded == p.ID || excluded == relayID || excluded == p.GetOriginID() || excluded == p.GetPublisherHop()):
	case slices.Contains(chain, excluded) || !w.hasPassedGate(p):
		w.holdStart(index)
	case w.active.addIndex(index) || w.config.RepeatsStarts:
		a.hops = v1.AppendSubscriberHops(a.hops[:0], p.ID, chain, relayID)
		return v1.AppendAnnounce(output, true, []byte(suffix), a.hops)
	}
	return output
}

// holdStart keeps a start for the next tick.
func (w *Watcher) holdStart(index uint32) {
	if w.queued.addIndex(index) {
		if a := w.announcer; len(w.heldStarts) == 0 {
			a.holdingWatchers = append(a.holdingWatchers, w)
		}
		w.heldStarts = append(w.heldStarts, index)
	}
}
