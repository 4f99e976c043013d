package announce

import "slices"

// The watchers of a prefix share its logs, so a change costs the core's round the same for any number of them. Each watcher
// reads on in its own turn. A log drops the entries that a later change has made obsolete, so the table's size bounds it.

// logEntry is a start, a move or an end of the announcement in slot.
type logEntry struct {
	slot, changeNumber uint32
	previousOriginID   uint64 // Only for logMoves.
}

// The logs of a prefix, in the order in which a watcher reads them. A move is in logMoves for its leases, and in logStarts for its message.
const (
	logMoves = iota
	logFaultEnds
	logCleanEnds
	logStarts
	logCount
)

const (
	logEntryBytes = 16
	// maxKeptEntries is the capacity that an empty log keeps, and the least growth between two compactions.
	maxKeptEntries = 1024
)

type changeLog struct {
	entries []logEntry
	// firstPosition is the position of entries[0], in the unit of Watcher.cursors.
	firstPosition   int
	compactedLength int
}

func (l *changeLog) getEndPosition() int { return l.firstPosition + len(l.entries) }

// watcherGroup is the watchers of one prefix.
type watcherGroup struct {
	// watchers begins with the idleCount that have read all logs.
	watchers  []*Watcher
	idleCount int
	logs      [logCount]changeLog
}

func (g *watcherGroup) addWatcher(w *Watcher) {
	w.group, w.position, g.watchers = g, len(g.watchers), append(g.watchers, w)
	for kind := range g.logs {
		w.cursors[kind] = g.logs[kind].getEndPosition()
	}
}

func (g *watcherGroup) removeWatcher(w *Watcher) {
	g.markIdle(w)
	g.idleCount--
	last := len(g.watchers) - 1
	g.moveWatcher(w, g.idleCount)
	g.moveWatcher(w, last)
	g.watchers = slices.Delete(g.watchers, last, last+1)
}

// moveWatcher exchanges w with the watcher at position.
func (g *watcherGroup) moveWatcher(w *Watcher, position int) {
	other := g.watchers[position]
	g.watchers[position], g.watchers[w.position] = w, other
	w.position, other.position = position, w.position
}

func (g *watcherGroup) isIdle(w *Watcher) bool { return w.position < g.idleCount }

// markIdle says that w needs no entry of the logs.
func (g *watcherGroup) markIdle(w *Watcher) {
	if g.isIdle(w) {
		return
	}
	g.moveWatcher(w, g.idleCount)
	if g.idleCount++; g.idleCount < len(g.watchers) {
		return
	}
	for kind := range g.logs {
		l := &g.logs[kind]
		if *l = (changeLog{entries: l.entries[:0], firstPosition: l.getEndPosition()}); cap(l.entries) > maxKeptEntries {
			l.entries = nil
		}
	}
}

func (g *watcherGroup) addEntry(kind int, entry logEntry, s *announcements) {
	l := &g.logs[kind]
	if len(l.entries) >= 2*l.compactedLength+max(len(g.watchers), maxKeptEntries) {
		g.compactLog(kind, s)
	}
	l.entries = append(l.entries, entry)
	idle := g.watchers[:g.idleCount]
	g.idleCount = 0
	for _, w := range idle {
		w.wakeReader()
	}
}

// compactLog keeps the entries that a watcher has yet to read and still needs.
func (g *watcherGroup) compactLog(kind int, s *announcements) {
	l, isNeeded := &g.logs[kind], s.isLatestChange
	if kind == logMoves { // A watcher can have the broadcast under any of its earlier origins.
		laterMoves := map[logEntry]bool{}
		isNeeded = func(entry logEntry) bool {
			entry.changeNumber = 0
			isRepeated := laterMoves[entry]
			laterMoves[entry] = true
			return !isRepeated && s.isLive(entry.slot)
		}
	}
	readers := slices.SortedFunc(slices.Values(g.watchers), func(a, b *Watcher) int { return b.cursors[kind] - a.cursors[kind] })
	endPosition, keptIndex, index := l.getEndPosition(), len(l.entries), len(l.entries)
	for _, w := range readers { // The kept entries move towards the end, whose position stays.
		for ; index > w.cursors[kind]-l.firstPosition; index-- {
			if entry := l.entries[index-1]; isNeeded(entry) {
				keptIndex--
				l.entries[keptIndex] = entry
			}
		}
		w.cursors[kind] = l.firstPosition + keptIndex
	}
	l.entries = slices.Delete(l.entries, 0, keptIndex)
	l.firstPosition, l.compactedLength = endPosition-len(l.entries), len(l.entries)
}

// countLogBytes returns the part of the logs for which w is responsible.
func (g *watcherGroup) countLogBytes(w *Watcher) (byteCount int) {
	if g.isIdle(w) {
		return 0
	}
	for kind := range g.logs {
		byteCount += cap(g.logs[kind].entries) * logEntryBytes
	}
	return byteCount / (len(g.watchers) - g.idleCount)
}

// listUnread returns at most maxCount entries from the watcher's cursor on.
func (w *Watcher) listUnread(kind, maxCount int) []logEntry {
	l := &w.group.logs[kind]
	unread := l.entries[w.cursors[kind]-l.firstPosition:]
	return unread[:min(len(unread), maxCount)]
}

func (w *Watcher) hasUnread(kind int) bool {
	return w.cursors[kind] < w.group.logs[kind].getEndPosition()
}
