package external

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/routing"
	"github.com/relaymesh/relaymesh/internal/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	generationStride = routing.GenerationStride

	// moq-relay keeps the tracks of a name that restarts without a pause, and starts a subscription at their newest
	// group. That is the previous generation's for a round trip of the publisher, which staleGroupDuration covers.
	maxContinuedPause  = 100 * time.Millisecond
	staleGroupDuration = 700 * time.Millisecond
)

func isGenerationOf(publisherID, publication uint64) bool {
	return publication <= v1.MaxVarint && (publication == publisherID || routing.IsLaterGeneration(publication, publisherID))
}

// setHintLocked replaces the hint with a result of parseHops.
func (l *Link) setHintLocked(b *broadcast, route announcement) {
	publisherID, previousID := route.publication, cmp.Or(b.hint.publication, b.endedHint.publication)
	route.publication = l.resolvePublicationLocked(b, route)
	isRestart := routing.IsLaterGeneration(route.publication, previousID)
	if now := l.Table.GetTime(); isRestart && now-b.hintedAt < maxContinuedPause {
		b.staleUntil = now + staleGroupDuration
	}
	if b.hint, b.hintedAt = route, l.Table.GetTime(); !route.isFromMesh() && isGenerationOf(publisherID, b.endedHint.publication) {
		b.endedHint = announcement{}
	}
	if b.generation != nil && isRestart {
		b.endGeneration()
		b.generation = nil
	}
}

// WatchRestart returns a context that is done once the foreign publisher of name has started it again, or nil for a route from the mesh.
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
