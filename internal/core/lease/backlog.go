package lease

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/field"
)

// backlog holds the versions that have arrived and that the members do not reflect yet. To forward a version and its
// stamps takes a small part of the time that its changes cost here, so the next relay need not wait for that.
type backlog struct {
	versions []queuedVersion
	changes  []Member // Those of all versions, in order.
	// peakChangeCount is the maximum length of changes since the last tick.
	peakChangeCount int
	prefetcher
}

type queuedVersion struct {
	set                   *Set
	heardAt               timing.Time // The newest stamp of the versions before it.
	changeCount, endCount int32
}

// maxKeptChangeCount bounds the memory of an idle backlog.
const maxKeptChangeCount = 8 << 10

// queueVersion takes the changes of the next version from r and returns them, unless they are malformed.
func (b *backlog) queueVersion(s *Set, r *field.Reader) []Member {
	if len(r.Rest) > cap(b.changes)-len(b.changes) { // A change has at least one byte.
		b.changes = slices.Grow(b.changes, max(len(r.Rest), len(b.changes)))
	}
	changes := readChanges(r, b.changes[len(b.changes):])
	if r.Err != nil {
		return nil
	}
	version := queuedVersion{set: s, heardAt: s.newestAt, changeCount: int32(len(changes))}
	for _, change := range changes {
		if change.State == Left {
			version.endCount++
		}
	}
	b.versions, b.changes = append(b.versions, version), b.changes[:len(b.changes)+len(changes)]
	s.maxHeardAt = min(s.maxHeardAt, version.heardAt)
	return changes
}

// CountQueuedChanges returns the work of the next ApplyVersions.
func (b *backlog) CountQueuedChanges() int { return len(b.changes) }

// ApplyVersions brings the members of all sets up to the versions that have arrived.
func (b *backlog) ApplyVersions() {
	changes := b.changes
	for batch := range slices.Chunk(b.versions, prefetchCount/2) {
		b.prefetchChanges(batch, changes)
		for _, version := range batch {
			s := version.set
			s.maxHeardAt = version.heardAt
			s.reserveMembers(int(version.changeCount - version.endCount))
			for chunk := range slices.Chunk(changes[:version.changeCount], prefetchCount) {
				if version.changeCount > prefetchCount {
					b.addSearches(s, chunk)
					b.runSearches()
				}
				for _, change := range chunk {
					s.setState(change.ID, change.State)
				}
			}
			s.removeHoles()
			changes = changes[version.changeCount:]
		}
	}
	for _, version := range b.versions {
		version.set.maxHeardAt = timing.Infinity
	}
	b.peakChangeCount = max(b.peakChangeCount, len(b.changes))
	b.versions, b.changes = b.versions[:0], b.changes[:0]
}

// trimBacklog runs at each tick. It keeps large arrays while the rounds of a table or a storm use them.
func (b *backlog) trimBacklog() {
	if len(b.versions) == 0 && cap(b.changes) > max(maxKeptChangeCount, 8*b.peakChangeCount) {
		b.versions, b.changes = nil, nil
	}
	b.peakChangeCount = 0
}
