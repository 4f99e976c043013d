package lease

// A storm visits sets and members in random order, and each load depends on the one before. These functions
// take one step at a time for a whole batch, so that the processor overlaps the cache misses. They change nothing else.
// Only a short loop without a branch on its loads gets that overlap.

const prefetchCount = 64

type prefetcher struct {
	searches    []search
	prefetchSum uint64 // Never read.
}

// search is a binary search that has narrowed to members.
type search struct {
	members []Member
	id      uint64
}

func (p *Peer) prefetchBindings(batch []versionItem) {
	var sum uint16
	for index := range batch {
		if int(batch[index].index) < len(p.boundSets) {
			sum += p.boundSets[batch[index].index]
		}
	}
	p.table.prefetchSum += uint64(sum)
}

// prefetchVersions loads what tells a new version from a duplicate.
func (p *Peer) prefetchVersions(batch []versionItem) {
	sum, views, summaries := uint64(0), p.views, p.table.summaries
	for index := range batch {
		sum += views[batch[index].index].version + summaries[batch[index].index].version
	}
	p.table.prefetchSum += sum
}

// prefetchSets loads what recordVersion reads.
func (t *Table) prefetchSets(batch []versionItem) {
	sum := uint64(0)
	for index := range batch {
		s := t.sets[batch[index].index]
		sum += s.version + uint64(len(s.members))
	}
	for index := range batch {
		sum += uint64(t.getEvidence(batch[index].index).newestAt)
	}
	for _, p := range t.peers {
		for index, views := 0, p.views; index < len(batch); index++ {
			sum += views[batch[index].index].version
		}
	}
	t.prefetchSum += sum
}

// prefetchChanges loads the owners of a batch of versions, and the members of the short ones. changes begins with theirs.
func (f *prefetcher) prefetchChanges(batch []queuedVersion, changes []Member) {
	sum := uint64(0)
	for index := range batch {
		if members := batch[index].set.members; len(members) > 0 {
			sum += members[len(members)-1].ID
		}
	}
	f.prefetchSum += sum
	for _, version := range batch {
		if version.changeCount <= prefetchCount {
			f.addSearches(version.set, changes[:version.changeCount])
		}
		changes = changes[version.changeCount:]
	}
	for _, version := range batch {
		version.set.table.listener.PrefetchOwner(version.set)
	}
	f.runSearches()
}

// addSearches leaves out the starts, which read only the last member.
func (f *prefetcher) addSearches(s *Set, changes []Member) {
	for _, change := range changes {
		if len(s.members) > 0 && change.ID < s.members[len(s.members)-1].ID {
			f.searches = append(f.searches, search{s.members, change.ID})
		}
	}
}

func (f *prefetcher) runSearches() {
	for isRunning := true; isRunning; {
		isRunning = false
		for index := range f.searches {
			if s := &f.searches[index]; len(s.members) > 1 {
				count := len(s.members)
				s.members, isRunning = s.members[getSearchStep(s.members, count, s.id):][:count-count/2], true
			}
		}
	}
	clear(f.searches)
	f.searches = f.searches[:0]
}
