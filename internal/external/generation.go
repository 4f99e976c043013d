package external

import (
	"context"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/routing"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const generationStride = v1.GenerationStride

func isGenerationOf(publisherID, publication uint64) bool {
	return publication <= v1.MaxVarint && (publication == publisherID || isLaterGeneration(publication, publisherID))
}

// isSamePublisher reports whether two foreign IDs are equal or generations of each other.
func isSamePublisher(first, second uint64) bool {
	return isGenerationOf(min(first, second), max(first, second))
}

// setHintLocked replaces the hint with a result of parseHops.
func (l *Link) setHintLocked(b *broadcast, route announcement) {
	previous, now := b.hint, l.Table.GetTime()
	if previous.publication == 0 {
		previous = b.endedHint
	}
	route.publication = l.resolvePublicationLocked(b, route)
	if route.firstHop == previous.firstHop && isLaterGeneration(route.publication, previous.publication) {
		b.trackCache.recordRestart(now, now-b.hintedAt)
		if b.generation != nil {
			b.endGeneration()
			b.generation = nil
		}
	}
	if b.hint, b.hintedAt = route, now; !route.isFromMesh() && isSamePublisher(route.firstHop, b.endedHint.publication) {
		b.endedHint = announcement{}
	}
}

// WatchRestart returns a context that is done once the foreign publisher of name has started it again with the same ID, or nil for a route from the mesh.
// moq-relay takes that for a change of route, and continues its subscriptions with the new frames.
func (l *Link) WatchRestart(name string) (generation context.Context) {
	l.runUnderLock(func() {
		b := l.getBroadcastLocked(name)
		if b.hint.isFromMesh() {
			return
		}
		if b.generation == nil {
			b.generation, b.endGeneration = context.WithCancel(context.Background())
		}
		generation = b.generation
	})
	return generation
}

// resolvePublicationLocked returns the publication ID for a result of parseHops. For a foreign publisher that is the
// latest generation that has a lease, so a relay that has not seen a restart offers a route to the same publication.
func (l *Link) resolvePublicationLocked(b *broadcast, route announcement) uint64 {
	latest := route.firstHop
	if route.isFromMesh() {
		return latest
	}
	addCandidate := func(publication uint64) {
		if publication > latest && isGenerationOf(route.firstHop, publication) {
			latest = publication
		}
	}
	addCandidate(b.hint.publication)
	for p := range l.Table.FindName(b.name).IterateSiblings() {
		if l.isLeasedLocked(p) {
			addCandidate(p.ID)
		}
	}
	if l.isRestartLocked(b, route) {
		addCandidate(b.endedHint.publication + generationStride)
	}
	return latest
}

// isRestartLocked tells a publisher's restart from a change of route, which an external relay can announce with the
// same messages. A restart returns on the same chain, and has left no route that the Ended does not contradict.
// One after the leases of all generations does not count, because subscribers have seen the end. The
// generation that has ended may have none, because it was too short to be verified.
func (l *Link) isRestartLocked(b *broadcast, route announcement) (isRestart bool) {
	if !slices.Equal(route.relays, b.endedHint.relays) {
		return false
	}
	for p := range l.Table.FindName(b.name).IterateSiblings() {
		if p.ID == b.endedHint.publication && p.IsRouted() && p.GetOwner() != l.Owner && p.GetOriginID() != l.PeerID {
			return false
		}
		isRestart = isRestart || isSamePublisher(p.ID, b.endedHint.publication) && l.isLeasedLocked(p)
	}
	return isRestart
}

// GetEndAgeLocked reports whether the external relay has ended a foreign publication, and a lower bound of the time since then.
func (l *Link) GetEndAgeLocked(name string, publication uint64) (age time.Duration, hasEnded bool) {
	b := l.broadcasts[name]
	if b == nil {
		return 0, false
	}
	hasRestarted := !b.hint.isFromMesh() && isLaterGeneration(b.hint.publication, publication)
	return l.Table.GetTime() - b.hintedAt, hasRestarted || isGenerationOf(publication, b.endedHint.publication)
}

// hasEndedGenerationLocked reports whether the table has a generation of b.endedHint.
func (l *Link) hasEndedGenerationLocked(b *broadcast) bool {
	for p := range l.Table.FindName(b.name).IterateSiblings() {
		if isSamePublisher(p.ID, b.endedHint.publication) {
			return true
		}
	}
	return false
}

func (l *Link) isLeasedLocked(p *routing.Publication) bool {
	return l.Table.GetTime()-p.GetHeardAt() < timing.Lease
}

// Each time that a foreign publisher starts a name again, that generation gets a publication
// ID that is higher by a multiple of v1.GenerationStride, so subscribers see a restart.
const maxGeneration = 1 << 20

// isLaterGeneration reports whether id results from earlierID by restarts of a foreign publisher's name.
func isLaterGeneration(id, earlierID uint64) bool {
	offset := id - earlierID
	return id > earlierID && offset%v1.GenerationStride == 0 && offset/v1.GenerationStride <= maxGeneration
}
