package external

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/routing"
	"github.com/relaymesh/relaymesh/internal/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// A foreign publisher keeps its hop ID when it starts a name again. Each such generation
// gets a publication ID that is higher by generationStride, so subscribers see a restart.
const (
	// generationStride is a prime, so that hop IDs which an operator has chosen are no generations of each other.
	generationStride = 16_777_259
	maxGeneration    = 1 << 20
)

func isGenerationOf(publisherID, publication uint64) bool {
	offset := publication - publisherID
	return publication <= v1.MaxVarint && offset%generationStride == 0 && offset/generationStride <= maxGeneration
}

// setHintLocked replaces the hint with a result of parseHops.
func (l *Link) setHintLocked(b *broadcast, route announcement) {
	publisherID := route.publication
	route.publication = l.resolvePublicationLocked(b, route)
	if b.hint, b.hintedAt = route, l.Table.GetTime(); !route.isFromMesh() && isGenerationOf(publisherID, b.endedHint.publication) {
		b.endedHint = announcement{}
	}
}

// resolvePublicationLocked returns the publication ID for a result of parseHops. For a foreign publisher that is the
// latest generation that has a lease, so a relay that has not seen a restart offers a route to the same publication.
func (l *Link) resolvePublicationLocked(b *broadcast, route announcement) uint64 {
	latest := route.publication
	if route.isFromMesh() {
		return latest
	}
	addCandidate := func(publication uint64) {
		if publication > latest && isGenerationOf(route.publication, publication) {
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
// One after the lease does not count, because subscribers have seen the end.
func (l *Link) isRestartLocked(b *broadcast, route announcement) (isRestart bool) {
	if !slices.Equal(route.relays, b.endedHint.relays) {
		return false
	}
	for p := range l.iterateRecordsLocked(b, b.endedHint.publication) {
		if p.IsRouted() && p.GetOwner() != l.Owner && p.GetOriginID() != l.PeerID {
			return false
		}
		isRestart = isRestart || l.isLeasedLocked(p)
	}
	return isRestart
}

func (l *Link) isLeasedLocked(p *routing.Publication) bool {
	return l.Table.GetTime()-p.GetHeardAt() < timing.Lease
}
