package announce

import (
	"iter"
	"slices"
	"strings"

	"github.com/relaymesh/relaymesh/internal/core/claims"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// WatcherConfig describes a subscriber's ANNOUNCE_REQUEST.
type WatcherConfig struct {
	Prefix     string // Normalized.
	ExcludeHop uint64 // Broadcasts whose hop list has this ID are not started. Zero for none.
	// RepeatsStarts asks for another Active, without an Ended, when a twin from another origin continues a broadcast.
	RepeatsStarts bool
	// HandleMove, if not nil, is called by AppendEnds if next has continued a started broadcast of another publication.
	HandleMove func(previousOriginID uint64, next *claims.Publication)
	// AppendHops, if not nil, supplies the hop list of each start, for which HasStarted holds by then.
	AppendHops func(hops []uint64, p *claims.Publication) []uint64
	// Encoder is V1Encoder{} if it is nil.
	Encoder Encoder
	// Wake asks for AppendOutput to be called. It is not called again before that.
	Wake func()
}

// Watcher produces the announcements of one prefix. A slow reader gets
// only the latest state, so its memory is bounded by the table's size.
type Watcher struct {
	announcer *Announcer
	group     *watcherGroup
	config    WatcherConfig
	position  int           // In its group.
	cursors   [logCount]int // The positions of its first unread entries in the logs of its group.

	isAwake bool
	// ShownID is the ID in the last Active of the name that equals the prefix, or 0.
	ShownID uint64
	active  indexSet // The slots whose Active was output, and whose Ended was not.
	// starts has the next publications from the log and the scan, by their Index. They are checked again when they are output.
	starts indexQueue
	queued indexSet // The members of starts and heldStarts.

	// A scan continues at nextIndex for the empty prefix, and at nextName for any other. With isScanDue another follows it.
	isScanning, isScanDue bool
	isAwaitingSort        bool
	nextIndex             uint32
	nextName              string
	dequeuedStartCount    int // Since the last continueScan.

	lateEndGate
}

const (
	// scanQuantum is the number of publications that a scan queues at once.
	scanQuantum = 256
	// maxStartsPerQuantum is the number of dequeued starts after which a scan continues although further starts are queued.
	maxStartsPerQuantum = 2 * scanQuantum
	// maxSkippedStarts is the number of starts without output after which AppendStarts returns.
	maxSkippedStarts = 4096
	// skipsPerRead take as long as one readStarts.
	skipsPerRead = 16
)

// GetPrefix returns WatcherConfig.Prefix.
func (w *Watcher) GetPrefix() string { return w.config.Prefix }

// HasStarted reports whether the Active of the publication with this Index was output, and its Ended is not queued.
func (w *Watcher) HasStarted(index uint32) bool {
	slot, isFound := w.announcer.findSlot(index)
	return isFound && w.active.hasIndex(slot)
}

// CountHeldBytes estimates the memory that grows with the watcher's names and its backlog.
func (w *Watcher) CountHeldBytes() int {
	queueBytes := (cap(w.starts) + cap(w.heldStarts)) * indexRunBytes
	return w.active.countBytes() + w.queued.countBytes() + queueBytes + w.group.countLogBytes(w) + w.countEndBytes() + w.config.Encoder.CountHeldBytes()
}

// IterateStarted yields the members of set for which HasStarted holds. It visits the smaller of the two sets.
func (w *Watcher) IterateStarted(set *claims.PublicationSet) iter.Seq[*claims.Publication] {
	return func(yield func(*claims.Publication) bool) {
		if set.MaxCount <= w.active.memberCount {
			for p := range set.IteratePublications() {
				if w.HasStarted(p.Index) && !yield(p) {
					return
				}
			}
			return
		}
		for slot := range w.active.iterateIndexes() {
			if !w.announcer.isLive(slot) {
				continue
			}
			if p := w.announcer.getPublication(slot); set.HasPublication(p) && !yield(p) {
				return
			}
		}
	}
}

func (w *Watcher) wakeReader() {
	if !w.isAwake {
		w.isAwake = true
		w.config.Wake()
	}
}

func (w *Watcher) queueStart(index uint32) {
	if w.queued.addIndex(index) {
		w.starts.pushIndex(index)
	}
}

func (w *Watcher) requestScan() {
	w.isScanDue = true
	w.wakeReader()
}

func (w *Watcher) queueScanned(index uint32) {
	if !w.HasStarted(index) {
		w.queueStart(index)
	}
}

// readStarts queues the next starts of the log.
func (w *Watcher) readStarts() {
	a := w.announcer
	for _, entry := range w.listUnread(logStarts, scanQuantum) {
		if w.cursors[logStarts]++; !a.isLatestChange(entry) {
			continue
		}
		if started := a.slots.GetValue(entry.slot); started.hasMoved && w.config.RepeatsStarts || !w.active.hasIndex(entry.slot) {
			w.queueStart(started.index)
		}
	}
}

// AppendOutput appends whole messages until it has appended limit bytes or more. The caller
// repeats it, once it has sent that output, until it appends nothing and HasQueuedStarts is false.
func (w *Watcher) AppendOutput(output []byte, limit int) []byte {
	limit += len(output)
	output = w.AppendEnds(output, limit-len(output))
	return w.AppendStarts(output, limit-len(output))
}

// AppendStarts is the second half of AppendOutput. It appends nothing while HasUnreadEnds.
func (w *Watcher) AppendStarts(output []byte, limit int) []byte {
	if w.HasUnreadEnds() {
		return output
	}
	if w.isRetryDue {
		w.starts, w.heldStarts, w.isRetryDue = append(w.starts, w.heldStarts...), nil, false
	}
	output = w.appendQueuedStarts(output, limit)
	if w.isAwake = false; !w.hasUnread(logStarts) {
		w.group.markIdle(w)
	}
	return output
}

func (w *Watcher) appendQueuedStarts(output []byte, limit int) []byte {
	skippedCount := 0
	for limit += len(output); len(output) < limit && skippedCount < maxSkippedStarts; {
		switch {
		case w.IsScanning() && w.dequeuedStartCount >= maxStartsPerQuantum:
			w.continueScan()
		case len(w.starts) > 0:
			p, previousLength := w.announcer.table.GetPublication(w.starts[0].first), len(output)
			if w.isAwaitingWrite(p) {
				return output
			}
			w.queued.removeIndex(w.starts.popIndex())
			w.dequeuedStartCount++
			if output = w.appendStart(output, p); len(output) == previousLength {
				skippedCount++
			}
		case w.hasUnread(logStarts):
			w.readStarts()
			skippedCount += skipsPerRead
		case !w.continueScan():
			w.starts = nil
			return output
		}
	}
	return output
}

// HasQueuedStarts reports whether AppendOutput has work left, although it may have appended nothing.
func (w *Watcher) HasQueuedStarts() bool {
	return len(w.starts) > 0 || w.isRetryDue || w.hasUnread(logStarts) || w.HasUnreadEnds() || w.IsScanning() && !w.isAwaitingSort
}

// HasUnsentStarts reports whether a start or its repetition is queued or held.
func (w *Watcher) HasUnsentStarts() bool { return w.queued.memberCount > 0 || w.hasUnread(logStarts) }

// IsScanning reports whether the watcher has yet to visit the table, or a part of it.
func (w *Watcher) IsScanning() bool { return w.isScanning || w.isScanDue }

// continueScan queues the next matches of the scan. It reports false if there are none for now.
func (w *Watcher) continueScan() bool {
	a, prefix := w.announcer, w.config.Prefix
	if w.dequeuedStartCount = 0; !w.IsScanning() {
		return false
	}
	if !w.isScanning {
		w.isScanning, w.isScanDue, w.nextIndex, w.nextName = true, false, 0, prefix
		w.isAwaitingSort = prefix != "" // One sort suffices, because a later start is queued without the scan.
	}
	if w.isAwaitingSort = w.isAwaitingSort && !a.sortNames(); w.isAwaitingSort {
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
			w.queueScanned(index)
		}
		return true
	}
	if p := a.FindAnnounced([]byte(prefix)); p != nil && w.nextName == prefix {
		w.queueScanned(p.Index)
	}
	directory := prefix + "/"
	*a.pivotName = max(w.nextName, directory)
	a.sorted.Ascend(nil, func(p *claims.Publication) bool {
		if !strings.HasPrefix(p.GetName(), directory) {
			return false
		}
		if remainingCount--; remainingCount < 0 {
			w.isScanning, w.nextName = true, strings.Clone(p.GetName())
			return false
		}
		w.queueScanned(p.Index)
		return true
	})
	return true
}

func (w *Watcher) appendStart(output []byte, p *claims.Publication) []byte {
	a := w.announcer
	if p == nil || !p.IsAnnounced() {
		return output
	}
	suffix, isMatch := v1.CutPrefix(p.GetName(), w.config.Prefix)
	if !isMatch {
		return output
	}
	chain, relayID, excluded := p.GetChain(), a.table.GetRelayID(), w.config.ExcludeHop
	switch {
	case excluded != 0 && (excluded == p.ID || excluded == relayID || excluded == p.GetOriginID() || excluded == p.GetPublisherHop()):
	case excluded != 0 && slices.Contains(chain, excluded):
		w.excludeOrigin(p.GetOriginID())
	case !w.hasPassedGate(p), a.isAwaitingRenewal(p):
		w.holdStart(p.Index)
	case w.config.RepeatsStarts || !w.HasStarted(p.Index):
		slot := a.acquireSlot(p.Index)
		if w.active.addIndex(slot) {
			a.slots.GetValue(slot).watcherCount++
		}
		if suffix == "" {
			w.ShownID = p.ID
		}
		switch {
		case w.config.AppendHops != nil:
			a.hops = w.config.AppendHops(a.hops[:0], p)
		case excluded != 0: // Such a client splices only routes with the same first hop.
			a.hops = v1.AppendSubscriberHops(a.hops[:0], p.GetRun().GetFirstHop(p.ID), chain, relayID)
		default:
			a.hops = v1.AppendSubscriberHops(a.hops[:0], p.ID, chain, relayID)
		}
		return w.config.Encoder.AppendStart(output, slot, suffix, a.hops)
	}
	return output
}

// holdStart keeps a start for the next tick.
func (w *Watcher) holdStart(index uint32) {
	if w.queued.addIndex(index) {
		if a := w.announcer; len(w.heldStarts) == 0 {
			a.holdingWatchers = append(a.holdingWatchers, w)
		}
		w.heldStarts.pushIndex(index)
	}
}
