package node

import (
	"maps"
	"math/bits"
	"slices"

	"github.com/relaymesh/relaymesh/internal/routing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// WatcherConfig describes a subscriber's ANNOUNCE_REQUEST.
type WatcherConfig struct {
	Prefix     string // Normalized.
	ExcludeHop uint64 // Broadcasts whose chain has this ID are not started. Zero for none.
	// Wake asks for AppendOutput to be called. It is not called again before that.
	Wake func()
}

// Watcher produces the moq-lite-04 announcements of one prefix. A slow reader gets
// only the latest state, so its memory is bounded by the table's size.
type Watcher struct {
	display  *display
	group    *watcherGroup
	config   WatcherConfig
	position int // In its group.

	isAwake     bool
	hasExcluded bool
	active      indexSet // Records whose Active was output, and whose Ended is not queued.
	ends        [][]byte // Encoded messages. They precede all starts.
	starts      []routing.Index
	queued      indexSet      // The members of starts.
	cursor      routing.Index // The next record of the initial scan, or 0 after it.
	lateEndGate
}

// AddWatcher adds a watcher, whose first output is all matching broadcasts that are shown.
func (n *Node) AddWatcher(config WatcherConfig) *Watcher {
	d := &n.display
	group := d.groups[config.Prefix]
	if group == nil {
		group = &watcherGroup{}
		d.groups[config.Prefix] = group
		d.rootGroup = d.groups[""]
	}
	w := &Watcher{display: d, group: group, config: config, position: len(group.watchers), cursor: 1}
	if config.Prefix != "" {
		w.active, w.queued = newSparseSet(), newSparseSet()
	}
	group.watchers = append(group.watchers, w)
	w.wakeReader()
	if first := group.watchers[0]; config.Prefix != "" && first.cursor == 0 && !first.hasExcluded {
		w.copyMatches(first)
	}
	return w
}

// copyMatches replaces the scan of the table with what source, a watcher of the same prefix, has found.
func (w *Watcher) copyMatches(source *Watcher) {
	w.cursor = 0
	for _, wordIndex := range slices.Sorted(maps.Keys(source.active.sparseWords)) {
		for word := source.active.sparseWords[wordIndex]; word != 0; word &= word - 1 {
			w.queueStart(wordIndex*64 + routing.Index(bits.TrailingZeros64(word)))
		}
	}
	for _, index := range slices.Concat(source.starts, source.heldStarts) {
		w.queueStart(index)
	}
}

// RemoveWatcher removes a watcher.
func (n *Node) RemoveWatcher(w *Watcher) {
	d := &n.display
	w.heldStarts = nil
	group := w.group
	if len(w.ends) > 0 {
		w.ends = nil
		group.readerCount--
	}
	last := len(group.watchers) - 1
	group.watchers[last].position, group.watchers[w.position] = w.position, group.watchers[last]
	if group.watchers = slices.Delete(group.watchers, last, last+1); last == 0 {
		delete(d.groups, w.config.Prefix)
		d.rootGroup = d.groups[""]
	}
}

func (w *Watcher) wakeReader() {
	if !w.isAwake {
		w.isAwake = true
		w.config.Wake()
	}
}

func (w *Watcher) queueStart(index routing.Index) {
	if w.queued.addIndex(index) {
		w.starts = routing.AppendIndex(w.starts, index)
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
	w.isAwake = false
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
		case w.cursor != 0 && w.cursor < w.display.table.GetIndexLimit():
			output = w.appendStart(output, w.cursor)
			w.cursor++
		default:
			w.ends, w.starts, w.cursor = nil, nil, 0
			return output
		}
	}
	return output
}

// appendStart checks everything again, since the record may have changed while it was queued.
func (w *Watcher) appendStart(output []byte, index routing.Index) []byte {
	d := w.display
	if !d.table.IsShown(index) {
		return output
	}
	suffix, isMatch := v1.CutPrefix(d.table.GetName(index), w.config.Prefix)
	if !isMatch {
		return output
	}
	d.hops = append(append(append(d.hops[:0], d.table.GetPublication(index)), d.table.GetHops(index)...), d.table.GetRelayID())
	if slices.Contains(d.hops, w.config.ExcludeHop) && w.config.ExcludeHop != 0 {
		w.hasExcluded = true
		return output
	}
	if w.holdStart(index) || !w.active.addIndex(index) {
		return output
	}
	return v1.AppendAnnounce(output, true, suffix, d.hops)
}
