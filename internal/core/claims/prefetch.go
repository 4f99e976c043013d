package claims

import (
	"iter"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/names"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// A storm visits memory in random order, and each step to a publication's state depends on the one before. These
// functions take one step at a time for a whole batch, in plain loads, so that the processor overlaps their cache misses.

// prefetchPublications loads the records, and then their names, entries and details.
func (t *Table) prefetchPublications(batch []*Publication) {
	sum := 0
	for _, p := range batch {
		sum += int(p.position)
	}
	for _, p := range batch {
		sum += len(t.arena.GetName(p.name)) + len(p.origin.log.Entries) + len(p.origin.cursors) + int(p.origin.sweepAt) + int(p.origin.inline.cohorts[1].memberCount)
	}
	for _, p := range batch {
		if name := t.arena.GetName(p.name); name != "" {
			sum += int(name[len(name)-1])
		}
		if sum += int(p.getEntry().Flags) + int(p.getDetail().sibling); len(p.origin.routes) > 0 {
			sum += p.origin.routes[0].entryCount
		}
	}
	t.prefetchSum += sum
}

const maxPrefetchedNames = 32

// prefetchSiblings loads the publications with indexes, the next sibling of each, and the evidence of both.
func (t *Table) prefetchSiblings(indexes []uint32) {
	batch, sum := make([]*Publication, 0, 2*maxPrefetchedNames), 0
	for _, index := range indexes {
		if p := t.GetPublication(index); p != nil {
			batch, sum = append(batch, p), sum+int(p.position)
		}
	}
	for _, p := range batch {
		if sibling := t.getByHandle(p.getDetail().sibling); sibling != nil {
			batch = append(batch, sibling)
		}
	}
	t.prefetchPublications(batch)
	for _, p := range batch {
		sum += len(p.getCohort().listings)
	}
	for _, p := range batch {
		for _, l := range p.getCohort().listings {
			sum += l.set.CountStamped()
		}
	}
	for _, p := range batch {
		sum += int(p.getCohort().getHeardAt(chain.MaxHops))
	}
	t.prefetchSum += sum
}

// prefetchSwept yields the publications of entries in batches, after prefetchExpired. The caller may free the yielded one.
func (o *origin) prefetchSwept(entries iter.Seq[*names.Entry]) iter.Seq[*Publication] {
	return func(yield func(*Publication) bool) {
		batch := make([]*Publication, 0, maxPrefetchedNames)
		yieldBatch := func() bool {
			o.table.prefetchExpired(batch)
			for _, p := range batch {
				if !yield(p) {
					return false
				}
			}
			batch = batch[:0]
			return true
		}
		for e := range entries {
			if batch = append(batch, o.table.getByHandle(e.Handle)); len(batch) == maxPrefetchedNames && !yieldBatch() {
				return
			}
		}
		yieldBatch()
	}
}

// prefetchExpired loads the records and details of batch, and the names and index slots of those that are old enough to be freed.
func (t *Table) prefetchExpired(batch []*Publication) {
	expired, hashes, sum := make([]string, 0, maxPrefetchedNames), make([]uint32, 0, maxPrefetchedNames), 0
	for _, p := range batch {
		sum += int(p.detailHandle)
	}
	for _, p := range batch {
		sum += int(p.getDetail().sibling)
	}
	for _, p := range batch {
		if t.clock.Now-p.getDetail().heardAt >= timing.Retention {
			expired = append(expired, p.GetName())
		}
	}
	for _, name := range expired {
		hashes = append(hashes, t.index.HashString(name))
	}
	t.index.PrefetchSlots(hashes)
	t.prefetchSum += sum
}

// prefetchBatch loads the index slots of the batched claims, the publications that have their names, and their origins.
func (t *Table) prefetchBatch() {
	b := &t.batch
	t.index.PrefetchSlots(b.hashes)
	for index := range b.claims {
		claim := &b.claims[index]
		for handle := range t.index.IterateHandles(b.hashes[index]) {
			b.known = append(b.known, t.getByHandle(handle))
		}
		if claim.hops == nil {
			continue
		}
		if r := t.routesByKey[claim.key]; r != nil {
			b.routes = append(b.routes, r)
		}
	}
	t.prefetchPublications(b.known)
	t.prefetchOrigins(b.routes)
	b.known, b.routes = truncateQueue(b.known), truncateQueue(b.routes)
}

func (t leaseListener) PrefetchOwner(set *lease.Set) {
	if o, isKnown := set.Owner.(*origin); isKnown {
		t.prefetchSum += int(o.getTimers().claimsDueAt) + len(o.sets) + len(o.byID) + int(o.listedAt+o.sweepAt) + len(o.cursors) + o.twinCount + int(o.inline.cohorts[1].memberCount)
	}
}

func (t *Table) prefetchOrigins(routes []*route) {
	sum := 0
	for _, r := range routes {
		sum += r.entryCount
	}
	for _, r := range routes {
		o := r.origin
		if sum += o.index + len(o.cursors) + o.twinCount + int(o.queuedLength) + len(o.inline.cohorts[0].listings) + int(o.inline.cohorts[1].memberCount); len(r.chain) > 0 {
			sum += int(r.chain[0])
		}
	}
	for _, r := range routes {
		for _, set := range r.origin.sets {
			sum += int(set.GetHeardAt(chain.MaxHops)) + set.CountStamped() + int(set.PrefetchNextMember())
		}
		for _, c := range r.origin.cursors {
			sum += int(c.next)
		}
		if entries := r.origin.log.Entries; len(entries) > 0 {
			sum += int(entries[len(entries)-1].Flags)
		}
	}
	t.prefetchSum += sum
}
