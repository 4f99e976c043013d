package announce

import (
	"iter"

	"github.com/tidwall/btree"

	"github.com/relaymesh/relaymesh/internal/bitset"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// watchers passes starts and ends to the watchers of matching prefixes.
type watchers struct {
	announcements
	groups          map[string]*watcherGroup // By prefix, except for the empty one.
	rootGroup       *watcherGroup
	holdingWatchers []*Watcher  // Those with heldStarts.
	endsDueAt       timing.Time // The earliest deadline of an end since announcements.ends was last empty.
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
		groups: map[string]*watcherGroup{}, rootGroup: &watcherGroup{}, excludedOrigins: map[*Watcher]map[uint64]struct{}{},
		sorted: btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true}), pivotName: pivotName,
	}
}

// iterateGroups yields each group whose prefix matches name.
func (s *watchers) iterateGroups(name string) iter.Seq[*watcherGroup] {
	return func(yield func(*watcherGroup) bool) {
		if len(s.rootGroup.watchers) > 0 && !yield(s.rootGroup) || len(s.groups) == 0 {
			return
		}
		for end := 1; end <= len(name); end++ {
			if end < len(name) && name[end] != '/' {
				continue
			}
			if group := s.groups[name[:end]]; group != nil && !yield(group) {
				return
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

// getPublication requires a slot that isLive.
func (a *Announcer) getPublication(slot uint32) *claims.Publication {
	return a.table.GetPublication(a.slots.GetValue(slot).index)
}

// replaceInWatchers substitutes twin for p without an end.
func (s *watchers) replaceInWatchers(p, twin *claims.Publication) {
	s.removeAnnounced(p)
	s.addAnnounced(twin)
	if slot, isFound := s.takeSlot(p.Index); isFound {
		s.assignSlot(slot, twin.Index)
		s.slots.GetValue(slot).hasMoved = true
	}
	for group := range s.iterateGroups(p.GetName()) {
		entry := s.describeChange(s.acquireSlot(twin.Index), p.GetOriginID())
		group.addEntry(logMoves, entry, &s.announcements)
		group.addEntry(logStarts, entry, &s.announcements)
	}
}

func (a *Announcer) queueStart(p *claims.Publication) {
	a.addAnnounced(p)
	for group := range a.iterateGroups(p.GetName()) {
		group.addEntry(logStarts, a.describeChange(a.acquireSlot(p.Index), 0), &a.announcements)
	}
}

func (a *Announcer) queueEnd(p *claims.Publication) {
	a.removeAnnounced(p)
	slot, isFound := a.takeSlot(p.Index)
	if !isFound || !a.endSlot(slot, p, a.clock.Now) {
		return
	}
	kind := a.scheduleEnd(!p.IsEnded())
	for group := range a.iterateGroups(p.GetName()) {
		group.addEntry(kind, a.describeChange(slot, 0), &a.announcements)
	}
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
		w.isRetryDue = true
		w.wakeReader()
	}
	a.holdingWatchers = nil
	a.rescanAfterReroutes()
	a.removeDeliveredRestarts()
}

// AddWatcher adds a watcher, whose first output is all matching broadcasts that are announced.
func (a *Announcer) AddWatcher(config WatcherConfig) *Watcher {
	if config.Encoder == nil {
		config.Encoder = V1Encoder{}
	}
	group := a.groups[config.Prefix]
	if config.Prefix == "" {
		group = a.rootGroup
	} else if group == nil {
		group = &watcherGroup{}
		a.groups[config.Prefix] = group
	}
	// With a dense set queued, one start would grow that of every blocked watcher to the table's size at once.
	w := &Watcher{announcer: a, config: config, queued: newSparseSet()}
	if config.Prefix != "" {
		w.active = newSparseSet()
	}
	group.addWatcher(w)
	w.requestScan()
	return w
}

// RemoveWatcher removes a watcher.
func (a *Announcer) RemoveWatcher(w *Watcher) {
	for slot := range w.active.iterateIndexes() {
		a.releaseSlot(slot)
	}
	w.active, w.isAwake = indexSet{}, true
	delete(a.excludedOrigins, w)
	if w.group.removeWatcher(w); len(w.group.watchers) == 0 {
		delete(a.groups, w.config.Prefix)
	}
	new(watcherGroup).addWatcher(w) // It has nothing to read from now on.
}
