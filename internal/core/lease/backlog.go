package lease

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/field"
)

// backlog holds the versions that have arrived and that the members do not reflect yet. To forward a version and its
// stamps takes a small part of the time that its changes cost here, so the next relay need not wait for that.
type backlog struct {
	versions    []queuedVersion
	encoded     []byte // The changes of all versions, in order.
	changeCount int
	scratch     []Member
	// prefetchSum is never read. Loops of plain loads add to it, so that the processor overlaps the cache misses of a batch.
	prefetchSum uint64
}

type queuedVersion struct {
	set       *Set
	heardAt   timing.Time // The newest stamp of the versions before it.
	byteCount int
}

// queueVersion takes the changes of the next version from r, unless they are malformed.
func (b *backlog) queueVersion(s *Set, r *field.Reader) {
	encoded := r.Rest
	if b.scratch = readChanges(r, b.scratch[:0]); r.Err == nil {
		heardAt := s.newestAt
		b.versions, b.encoded = append(b.versions, queuedVersion{s, heardAt, len(encoded)}), append(b.encoded, encoded...)
		b.changeCount, s.maxHeardAt = b.changeCount+len(b.scratch), min(s.maxHeardAt, heardAt)
	}
}

// CountQueuedChanges returns the work of the next ApplyVersions.
func (b *backlog) CountQueuedChanges() int { return b.changeCount }

// ApplyVersions brings the members of all sets up to the versions that have arrived.
func (b *backlog) ApplyVersions() {
	encoded := b.encoded
	for batch := range slices.Chunk(b.versions, 16) {
		for _, version := range batch {
			b.prefetchSum += version.set.prefetchMembers(version.byteCount)
		}
		for _, version := range batch {
			b.scratch, encoded = readChanges(&field.Reader{Rest: encoded[:version.byteCount]}, b.scratch[:0]), encoded[version.byteCount:]
			version.set.maxHeardAt = version.heardAt
			for _, change := range b.scratch {
				version.set.setState(change.ID, change.State)
			}
			version.set.removeHoles()
		}
	}
	for _, version := range b.versions {
		version.set.maxHeardAt = timing.Infinity
	}
	if b.versions, b.encoded, b.changeCount = b.versions[:0], b.encoded[:0], 0; cap(b.encoded) > maxLogBytes {
		b.versions, b.encoded = nil, nil
	}
}
