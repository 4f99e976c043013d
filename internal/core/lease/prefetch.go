package lease

import (
	"encoding/binary"

	"github.com/relaymesh/relaymesh/internal/wire/field"
)

// A storm visits sets and members in random order, and each load depends on the one before. These functions
// take one step at a time for a whole batch, so that the processor overlaps the cache misses. They change nothing else.

const prefetchCount = 32

type prefetcher struct {
	searches    []search
	prefetchSum uint64 // Never read.
}

// search is a binary search that has narrowed to members.
type search struct {
	members []Member
	id      uint64
}

// prefetchSets loads the sets of the next versions in items, and returns the length of the items that follow those.
func (p *Peer) prefetchSets(items []byte) (remainingBytes int) {
	t, sum, sets := p.table, uint64(0), make([]*Set, 0, prefetchCount)
	for range prefetchCount {
		itemType, value, byteCount, err := field.ParseItem(items)
		if err != nil || itemType != typeChanges {
			break
		}
		items = items[byteCount:]
		index, indexBytes := binary.Uvarint(value)
		if indexBytes <= 0 || index >= uint64(len(p.boundSets)) || p.boundSets[index] == 0 {
			continue
		}
		if version, _ := binary.Uvarint(value[indexBytes:]); version > t.summaries[p.boundSets[index]-1].version {
			sets = append(sets, t.sets[p.boundSets[index]-1])
		}
	}
	for _, s := range sets {
		if s != nil {
			sum += s.version + uint64(len(s.members))
		}
	}
	t.prefetchSum += sum
	return len(items)
}

// prefetchChanges loads the owners of a batch of versions, and the members of the short ones. encoded begins with their changes.
func (f *prefetcher) prefetchChanges(batch []queuedVersion, encoded []byte) {
	changes := make([]Member, 0, prefetchCount)
	for _, version := range batch {
		if version.changeCount <= prefetchCount {
			f.addSearches(version.set, readChanges(&field.Reader{Rest: encoded[:version.byteCount]}, changes))
		}
		encoded = encoded[version.byteCount:]
	}
	for _, version := range batch {
		version.set.table.listener.PrefetchOwner(version.set)
	}
	f.runSearches()
}

// addSearches takes each change but an end for a start, which reads only the last member.
func (f *prefetcher) addSearches(s *Set, changes []Member) {
	if len(s.members) == 0 {
		return
	}
	f.prefetchSum += s.members[len(s.members)-1].ID
	for _, change := range changes {
		if change.State == Left {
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
