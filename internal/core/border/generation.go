package border

import (
	"cmp"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// A foreign publisher keeps its hop ID when it starts a name again. Each such generation gets a
// publication ID that is higher by a multiple of v1.GenerationStride, so subscribers see a restart.
const maxGeneration = 1 << 20

// isLaterGeneration reports whether id results from earlierID by restarts.
func isLaterGeneration(id, earlierID uint64) bool {
	offset := id - earlierID
	return id > earlierID && offset%v1.GenerationStride == 0 && offset/v1.GenerationStride <= maxGeneration
}

func isGenerationOf(publisherID, publication uint64) bool {
	return publication <= v1.MaxVarint && (publication == publisherID || isLaterGeneration(publication, publisherID))
}

// isSamePublisher reports whether two foreign IDs are equal or generations of each other.
func isSamePublisher(first, second uint64) bool {
	return isGenerationOf(min(first, second), max(first, second))
}

// setHint replaces the hint with a result of parseHops.
func (l *Link) setHint(b *broadcast, route announcement) {
	previous, now := b.hint, l.table.GetTime()
	if previous.publication == 0 {
		previous = b.endedHint
	}
	route.publication = l.resolveGeneration(b, route)
	if route.firstHop == previous.firstHop && isLaterGeneration(route.publication, previous.publication) && l.config.OnRestart != nil {
		l.config.OnRestart(b.name, now-b.hintedAt)
	}
	if route.firstHop == b.endedHint.firstHop {
		b.returnedAt = now
	}
	if b.hint, b.hintedAt = route, now; !route.isFromMesh() && isSamePublisher(route.firstHop, b.endedHint.publication) {
		b.endedHint = announcement{}
	}
}

// resolveGeneration returns the publication ID for a result of parseHops. For a foreign publisher that is the
// latest generation that has a lease, so a relay that has not seen a restart offers a route to the same publication.
func (l *Link) resolveGeneration(b *broadcast, route announcement) uint64 {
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
	for p := range l.iteratePublications(b.name) {
		if l.isLeased(p) {
			addCandidate(p.ID)
		}
	}
	if l.isRestart(b, route) {
		addCandidate(l.findNextGeneration(b))
	}
	return latest
}

// findNextGeneration skips the IDs whose end subscribers have seen. A name that returns after its lease begins with the first generation again.
func (l *Link) findNextGeneration(b *broadcast) uint64 {
	for id := b.endedHint.publication + v1.GenerationStride; ; id += v1.GenerationStride {
		if p := l.findRecord(b.name, id); p == nil || !p.WasAnnounced() || l.isLeased(p) {
			return id
		}
	}
}

// isRestart tells a publisher's restart from a change of route, which an external relay can announce with the
// same messages. A restart returns on the same chain, and has left no route that the Ended does not contradict.
// One after the leases of all generations does not count, because subscribers have seen the end. The
// generation that has ended may have none, because it was too short to be verified.
func (l *Link) isRestart(b *broadcast, route announcement) (isRestart bool) {
	if !slices.Equal(route.relays, b.endedHint.relays) || l.table.GetTime()-b.endedAt >= timing.Lease {
		return false
	}
	for p := range l.iteratePublications(b.name) {
		isRoutedElsewhere := p.IsRouted() && p.GetOwner() != l.config.Peer.Owner && p.GetOriginID() != l.config.Peer.ID
		if p.ID == b.endedHint.publication && isRoutedElsewhere {
			return false
		}
		hasLapsed := !l.isLeased(p) || p.GetOwnGate() >= b.endedAt // Another border may have leased it again.
		isRestart = isRestart || isSamePublisher(p.ID, b.endedHint.publication) && !hasLapsed
	}
	return isRestart
}

// isReflectedGeneration reports whether the hint has changed from a foreign route to one from a border that has counted other restarts.
// The external relay falls back to such a route when the publisher leaves, which must cause no restart.
func (b *broadcast) isReflectedGeneration() bool {
	former := cmp.Or(b.displacedHint, &b.endedHint).publication
	return b.hint.isFromMesh() && former != b.hint.publication && isSamePublisher(former, b.hint.publication)
}

// GetEndAge reports whether the external relay has ended a foreign publication, and a lower bound of the time since then.
func (l *Link) GetEndAge(name string, publication uint64) (age time.Duration, hasEnded bool) {
	b := l.broadcastsByName[name]
	if b == nil {
		return 0, false
	}
	hasRestarted := !b.hint.isFromMesh() && isLaterGeneration(b.hint.publication, publication)
	return l.table.GetTime() - b.hintedAt, hasRestarted || isGenerationOf(publication, b.endedHint.publication)
}

// hasEndedGeneration reports whether the table has a generation of b.endedHint.
func (l *Link) hasEndedGeneration(b *broadcast) bool {
	for p := range l.iteratePublications(b.name) {
		if isSamePublisher(p.ID, b.endedHint.publication) {
			return true
		}
	}
	return false
}

func (l *Link) isLeased(p *claims.Publication) bool {
	return l.table.GetTime()-p.GetHeardAt() < timing.Lease
}
