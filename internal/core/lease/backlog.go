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
	// encodedChanges are those of all versions, in order. Decoded, those of a table would take as much memory as its live sets.
	encodedChanges []byte
	changeCount    int
	changes        []Member // Scratch space.
	// peakByteCount is the maximum length of encodedChanges since the last tick.
	peakByteCount int
	prefetcher
}

type queuedVersion struct {
	set                    *Set
	heardAt                timing.Time // The newest stamp of the versions before it.
	changeCount, byteCount int32
}

// maxKeptBytes of encoded changes bound the memory of an idle backlog.
const maxKeptBytes = 32 << 10

// queueVersion takes the changes of the next version from r, unless they are malformed. The result is valid until the next call.
func (b *backlog) queueVersion(s *Set, r *field.Reader) []Member {
	encoded := r.Rest
	if b.changes = readChanges(r, b.changes[:0]); r.Err != nil {
		return nil
	}
	s.queuedJoinCount += int32(countJoins(b.changes))
	b.versions = append(b.versions, queuedVersion{s, s.newestAt, int32(len(b.changes)), int32(len(encoded))})
	b.encodedChanges, b.changeCount = append(b.encodedChanges, encoded...), b.changeCount+len(b.changes)
	s.maxHeardAt = min(s.maxHeardAt, s.newestAt)
	return b.changes
}

// countJoins returns at least the number of members that changes add.
func countJoins(changes []Member) (joinCount int) {
	for _, change := range changes {
		if change.State != Left {
			joinCount++
		}
	}
	return joinCount
}

// CountQueuedChanges returns the work of the next ApplyVersions.
func (b *backlog) CountQueuedChanges() int { return b.changeCount }

// ApplyVersions brings the members of all sets up to the versions that have arrived.
func (b *backlog) ApplyVersions() {
	for versions, encoded := b.versions, b.encodedChanges; len(versions) > 0; {
		count := 0
		for b.changes = b.changes[:0]; count < min(len(versions), prefetchCount) && len(b.changes) < maxChangesPerItem; count++ {
			b.changes = readChanges(&field.Reader{Rest: encoded[:versions[count].byteCount]}, b.changes)
			encoded = encoded[versions[count].byteCount:]
		}
		b.applyBatch(versions[:count], b.changes)
		versions = versions[count:]
	}
	for _, version := range b.versions {
		version.set.maxHeardAt = timing.Infinity
	}
	b.peakByteCount = max(b.peakByteCount, len(b.encodedChanges))
	b.versions, b.encodedChanges, b.changeCount = b.versions[:0], b.encodedChanges[:0], 0
}

func (b *backlog) applyBatch(batch []queuedVersion, changes []Member) {
	b.prefetchChanges(batch, changes)
	for _, version := range batch {
		version.set.maxHeardAt = version.heardAt
		b.applyChanges(version.set, changes[:version.changeCount])
		changes = changes[version.changeCount:]
	}
}

// applyChanges grows a set that gains members only once for all its queued versions.
func (b *backlog) applyChanges(s *Set, changes []Member) {
	joinCount := countJoins(changes)
	if joinCount > 0 && (len(s.members) == 0 || changes[0].ID > s.members[len(s.members)-1].ID) {
		s.reserveMembers(min(int(s.queuedJoinCount), maxMembers))
	} else {
		s.reserveMembers(joinCount)
	}
	s.queuedJoinCount -= int32(joinCount)
	for chunk := range slices.Chunk(changes, prefetchCount) {
		if len(changes) > prefetchCount {
			b.addSearches(s, chunk)
			b.runSearches()
		}
		for _, change := range chunk {
			s.setState(change.ID, change.State)
		}
	}
	s.removeHoles()
}

// trimBacklog runs at each tick. It keeps large arrays while the rounds of a table or a storm use them.
func (b *backlog) trimBacklog() {
	if len(b.versions) == 0 && cap(b.encodedChanges) > max(maxKeptBytes, 8*b.peakByteCount) {
		b.versions, b.encodedChanges, b.changes = nil, nil, nil
	}
	b.peakByteCount = 0
}
