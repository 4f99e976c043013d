package announce

import (
	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// maxSkippedEnds and maxReadMoves bound the entries without output after which AppendEnds returns.
	maxSkippedEnds = 1 << 16
	maxReadMoves   = 1 << 12

	maxPrefetchedEnds = 32
)

// PrefersFaultEnds reports whether an expired lease, which has used most of the time for its end,
// passes the queued clean ends. After a long pause those are overdue themselves.
func (a *Announcer) PrefersFaultEnds() bool {
	return a.clock.FindResumption(a.clock.Now-timing.Lease, timing.LongPause) == timing.Never
}

// HasEndsDueBy reports whether a watcher has a queued end that its subscriber must have by deadline.
func (a *Announcer) HasEndsDueBy(deadline timing.Time) bool {
	return a.ends.CountValues() > 0 && a.endsDueAt <= deadline
}

// scheduleEnd returns the log for a new pendingEnd.
func (a *Announcer) scheduleEnd(isFault bool) (kind int) {
	if isFault && a.PrefersFaultEnds() {
		a.endsDueAt = a.clock.Now
		return logFaultEnds
	}
	if a.ends.CountValues() == 1 {
		a.endsDueAt = a.clock.Now + timing.FreshAge // An end can have taken the rest of its time to arrive.
	}
	return logCleanEnds
}

// HasUnreadEnds reports whether AppendEnds has work left. The ends and moves in that may concern only other watchers.
func (w *Watcher) HasUnreadEnds() bool {
	return w.hasUnread(logMoves) || w.hasUnread(logFaultEnds) || w.hasUnread(logCleanEnds)
}

// countEndBytes estimates the watcher's part of the pending ends, which outlast the table's tombstones if it is slow.
func (w *Watcher) countEndBytes() int {
	a, maxCount := w.announcer, w.active.memberCount
	endCount := min(len(w.listUnread(logFaultEnds, maxCount))+len(w.listUnread(logCleanEnds, maxCount)), maxCount, a.unsentEndCount)
	return endCount * a.endBytes / max(a.unsentEndCount, 1)
}

// AppendEnds is the first half of AppendOutput, for a stream that has several watchers.
func (w *Watcher) AppendEnds(output []byte, limit int) []byte {
	w.recordDelivery()
	w.readMoves()
	limit += len(output)
	if output = w.appendLoggedEnds(output, logFaultEnds, limit); !w.hasUnread(logFaultEnds) {
		output = w.appendLoggedEnds(output, logCleanEnds, limit)
	}
	if w.queuedEnds.byteCount > 0 && !w.HasUnreadEnds() {
		w.handleEndsOutput()
	}
	return output
}

func (w *Watcher) readMoves() {
	a := w.announcer
	if w.config.HandleMove == nil {
		w.cursors[logMoves] = w.group.logs[logMoves].getEndPosition()
	}
	for _, entry := range w.listUnread(logMoves, maxReadMoves) {
		if w.cursors[logMoves]++; w.active.hasIndex(entry.slot) && a.isLive(entry.slot) {
			w.config.HandleMove(entry.previousOriginID, a.getPublication(entry.slot))
		}
	}
}

// appendLoggedEnds needs no change numbers: a watcher outputs no start while it has unread ends, so its active set has no slot that was reused since.
func (w *Watcher) appendLoggedEnds(output []byte, kind, maxLength int) []byte {
	a := w.announcer
	unread, prefetchedCount := w.listUnread(kind, maxSkippedEnds), 0
	for index, entry := range unread {
		if len(output) >= maxLength && w.active.hasIndex(entry.slot) {
			break
		}
		if w.cursors[kind]++; !w.active.removeIndex(entry.slot) {
			continue
		}
		if index >= prefetchedCount {
			prefetchedCount = min(index+maxPrefetchedEnds, len(unread))
			a.prefetchNames(unread[index:prefetchedCount])
		}
		end, previousLength := a.ends.GetValue(a.slots.GetValue(entry.slot).index), len(output)
		if a.hops = a.hops[:0]; !end.isFault {
			a.hops = append(a.hops, end.id)
		}
		suffix, _ := v1.CutPrefix(end.name, w.config.Prefix)
		output = w.config.Encoder.AppendEnd(output, entry.slot, suffix, a.hops)
		w.queuedEnds.addEnd(end.endedAt, len(output)-previousLength, end.isFault)
		a.releaseSlot(entry.slot)
	}
	return output
}
