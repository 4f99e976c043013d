package announce

import (
	"iter"
	"slices"

	"github.com/tidwall/btree"

	"github.com/relaymesh/relaymesh/internal/bitset"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// watchers passes starts and ends to the watchers of matching prefixes.
type watchers struct {
	rootGroups      []*watcherGroup // Of the empty prefix, which needs no lookup.
	groups          map[string][]*watcherGroup
	groupsByKey     map[groupKey]*watcherGroup
	holdingWatchers []*Watcher  // Those with heldStarts.
	readerCount     int         // The sum over groups.
	endsDueAt       timing.Time // The earliest deadline of an end since readerCount was last 0.
	excludedOrigins map[*Watcher]map[uint64]struct{}
	hops            []uint64

	// sorted lets a new watcher visit only its matches. A start enters it when the next such watcher needs it, so storms do not pay for it.
	sorted          *btree.BTreeG[*claims.Publication]
	pivotName       *string    // The key of nil in a search of sorted.
	announced       bitset.Set // By Publication.Index.
	unsorted        bitset.Set // The announced publications that sorted lacks.
	unsortedCount   int
	waitingWatchers []*Watcher // For unsorted to be empty.
}

// sortQuantum is the number of names that are sorted at once.
const sortQuantum = 256

func newWatchers() watchers {
	pivotName := new(string)
	getKey := func(p *claims.Publication) string {
		if p == nil {
			return *pivotName
		}
		return p.GetName()
	}
	isLess := func(a, b *claims.Publication) bool { return getKey(a) < getKey(b) }
	return watchers{
		groups: map[string][]*watcherGroup{}, groupsByKey: map[groupKey]*watcherGroup{}, excludedOrigins: map[*Watcher]map[uint64]struct{}{},
		sorted: btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true}), pivotName: pivotName,
	}
}

type groupKey struct {
	prefix  string
	encoder Encoder
}

// watcherGroup is the watchers of one prefix and Encoder. They share the encoding of each end.
type watcherGroup struct {
	groupKey
	watchers []*Watcher
	// endLog is the latest chunk of encoded ends. Its bytes do not change while readerCount is positive.
	endLog      []byte
	readerCount int // Watchers with queued ends.
}

const (
	maxEndLogBytes = 32 << 10
	// endOverheadBytes exceeds the size of an Ended without its suffix.
	endOverheadBytes = 16
)

func (g *watcherGroup) encodeEnd(index uint32, suffix string, hops []uint64) []byte {
	if g.readerCount == 0 {
		g.endLog = g.endLog[:0] // Fresh memory would cost a page fault for every 60 ends.
	}
	if size := len(g.prefix) + len(suffix) + endOverheadBytes; cap(g.endLog)-len(g.endLog) < size {
		g.endLog = make([]byte, 0, max(size, min(2*cap(g.endLog), maxEndLogBytes)))
	}
	start := len(g.endLog)
	g.endLog = g.encoder.AppendEnd(g.endLog, index, suffix, hops)
	return g.endLog[start:]
}

// iterateGroups yields each group whose prefix matches name, with the rest of name.
func (s *watchers) iterateGroups(name string) iter.Seq2[*watcherGroup, string] {
	return func(yield func(*watcherGroup, string) bool) {
		for _, group := range s.rootGroups {
			if !yield(group, name) {
				return
			}
		}
		if len(s.groupsByKey) == len(s.rootGroups) {
			return
		}
		for end := 1; end <= len(name); end++ {
			if end < len(name) && name[end] != '/' {
				continue
			}
			for _, group := range s.groups[name[:end]] {
				if !yield(group, name[min(end+1, len(name)):]) {
					return
				}
			}
		}
	}
}

func (s *watchers) addAnnounced(p *claims.Publication) {
	s.announced.Add(p.Index)
	s.unsorted.Add(p.Index)
	s.unsortedCount++
}

func (s *watchers) removeAnnounced(p *claims.Publication) {
	if s.announced.Remove(p.Index); s.unsorted.Remove(p.Index) {
		s.unsortedCount--
	} else {
		s.sorted.Delete(p)
	}
}

// replaceInWatchers substitutes twin for p without an end.
func (s *watchers) replaceInWatchers(p, twin *claims.Publication) {
	s.removeAnnounced(p)
	s.addAnnounced(twin)
	for group := range s.iterateGroups(p.GetName()) {
		for _, w := range group.watchers {
			isStarted := w.active.removeIndex(p.Index)
			if isStarted {
				group.encoder.MoveIndex(p.Index, twin.Index)
				if w.active.addIndex(twin.Index); w.config.HandleMove != nil {
					w.config.HandleMove(p, twin)
				}
			}
			if !isStarted || w.config.RepeatsStarts {
				w.queueStart(twin.Index)
			}
		}
	}
}

func (a *Announcer) queueStart(p *claims.Publication) {
	a.addAnnounced(p)
	for group := range a.iterateGroups(p.GetName()) {
		for _, w := range group.watchers {
			w.queueStart(p.Index)
		}
	}
}

func (a *Announcer) queueEnd(p *claims.Publication) {
	a.removeAnnounced(p)
	if a.hops = a.hops[:0]; p.IsEnded() {
		a.hops = append(a.hops, p.ID)
	}
	for group, suffix := range a.iterateGroups(p.GetName()) {
		var encoded []byte
		for _, w := range group.watchers {
			if !w.active.removeIndex(p.Index) {
				continue
			}
			if encoded == nil {
				encoded = group.encodeEnd(p.Index, suffix, a.hops)
			}
			w.queueEnd(encoded, !p.IsEnded())
		}
	}
}

// HasEndsDueBy reports whether a watcher has a queued end that its subscriber must have by deadline.
func (a *Announcer) HasEndsDueBy(deadline timing.Time) bool {
	return a.readerCount > 0 && a.endsDueAt <= deadline
}

// HasBulkWork reports whether RunBulkWork has something to do.
func (a *Announcer) HasBulkWork() bool { return len(a.waitingWatchers) > 0 }

// RunBulkWork sorts one quantum of names for the watchers that wait for that.
func (a *Announcer) RunBulkWork() {
	if a.HasBulkWork() && a.sortNames() {
		for _, w := range a.waitingWatchers {
			w.isAwaitingSort = false
			w.wakeReader()
		}
		a.waitingWatchers = nil
	}
}

// sortNames reports whether all names are sorted.
func (a *Announcer) sortNames() bool {
	remainingCount := min(a.unsortedCount, sortQuantum)
	a.unsortedCount -= remainingCount
	if remainingCount > 0 {
		for index := range a.unsorted.IterateMembers() {
			a.sorted.Set(a.table.GetPublication(index))
			a.unsorted.Remove(index)
			if remainingCount--; remainingCount == 0 {
				break
			}
		}
	}
	return a.unsortedCount == 0
}

// Tick retries the starts that watchers have held back.
func (a *Announcer) Tick() {
	for _, w := range a.holdingWatchers {
		if len(w.heldStarts) > 0 {
			w.starts, w.heldStarts = append(w.starts, w.heldStarts...), nil
			w.wakeReader()
		}
	}
	a.holdingWatchers = nil
	a.rescanAfterReroutes()
}

// AddWatcher adds a watcher, whose first output is all matching broadcasts that are announced.
func (a *Announcer) AddWatcher(config WatcherConfig) *Watcher {
	if config.Encoder == nil {
		config.Encoder = V1Encoder{}
	}
	key := groupKey{config.Prefix, config.Encoder}
	group := a.groupsByKey[key]
	if group == nil {
		group = &watcherGroup{groupKey: key}
		a.groupsByKey[key], a.groups[key.prefix] = group, append(a.groups[key.prefix], group)
		a.rootGroups = a.groups[""]
	}
	// With a dense set queued, one start would grow that of every blocked watcher to the table's size at once.
	w := &Watcher{announcer: a, group: group, config: config, position: len(group.watchers), queued: newSparseSet()}
	if config.Prefix != "" {
		w.active = newSparseSet()
	}
	group.watchers = append(group.watchers, w)
	w.requestScan()
	return w
}

// RemoveWatcher removes a watcher.
func (a *Announcer) RemoveWatcher(w *Watcher) {
	w.heldStarts, w.isAwake = nil, true
	delete(a.excludedOrigins, w)
	group := w.group
	if w.hasQueuedEnds() {
		w.faultEnds, w.cleanEnds = nil, nil
		w.addReaders(-1)
	}
	last := len(group.watchers) - 1
	group.watchers[last].position, group.watchers[w.position] = w.position, group.watchers[last]
	if group.watchers = slices.Delete(group.watchers, last, last+1); last == 0 {
		delete(a.groupsByKey, group.groupKey)
		index := slices.Index(a.groups[group.prefix], group)
		if a.groups[group.prefix] = slices.Delete(a.groups[group.prefix], index, index+1); len(a.groups[group.prefix]) == 0 {
			delete(a.groups, group.prefix)
		}
		a.rootGroups = a.groups[""]
	}
}
