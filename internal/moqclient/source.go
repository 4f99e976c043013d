package moqclient

import (
	"fmt"
	"slices"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// tracks describes the tracks of the broadcasts of one call of Publish.
type tracks struct {
	produce    Producer // Nil if they have none.
	properties media.TrackProperties
}

// source serves the tracks of one publication, in all sessions. It exists once a binding is needed.
type source struct {
	*tracks
	publisher *Publisher
	name      string

	// The fields below belong to the loop.
	inner   *media.Source
	writers map[*TrackWriter]struct{} // Those that have not ended.
	// bindings has the latest of each open session, and of the newest one, in the order of the sessions.
	bindings []binding

	hasEnded        bool
	pendingLogCount int     // Of the logs without a result.
	lostOrigin      *origin // That of which it is a stranded source, or nil.
}

// binding is the publication that the relay of link has assigned to a source.
type binding struct {
	link        *mediaLink
	publication media.Publication
}

func (p *Publisher) newSource(name string, served *tracks) *source {
	return &source{tracks: served, publisher: p, name: name, writers: map[*TrackWriter]struct{}{}}
}

func (s *source) addToNodeOnce() {
	if e := s.publisher.endpoint; s.inner == nil {
		s.inner = e.node.AddSource(media.SourceConfig{Broadcast: s.name, OnReady: e.loop.NewTask(s.serveDemands).Schedule, OnLateLoss: s.recordLateLoss})
	}
}

func (s *source) recordLateLoss(trackName string) {
	if delivery := &s.publisher.delivery; delivery.firstError == nil {
		delivery.firstError = fmt.Errorf("%w: a viewer has requested frames of track %q of %q after they had left the cache", ErrFramesMissing, trackName, s.name)
	}
}

// bindPublication states the publication that the relay of link has assigned. Those of two sessions can arrive in any order.
func (s *source) bindPublication(link *mediaLink, assigned media.Publication) {
	added := binding{link, assigned}
	if slices.Contains(s.bindings, added) {
		return
	}
	s.bindings = append(slices.DeleteFunc(s.bindings, func(other binding) bool {
		return other.link == link || other.link.isClosed && other.link.origin.number <= link.origin.number
	}), added)
	slices.SortFunc(s.bindings, func(a, b binding) int { return a.link.origin.number - b.link.origin.number })
	s.publisher.delivery.wasAccepted.Store(true)
	s.addToNodeOnce()
	s.inner.AddPublication(assigned, link.neighbor)
	if newest := s.getNewestBinding(); newest != added {
		s.inner.AddPublication(newest.publication, newest.link.neighbor)
	}
	s.reviewOrigin()
}

func (s *source) getNewestBinding() binding { return s.bindings[len(s.bindings)-1] }

func (s *source) serveDemands() {
	for demand, isFound := s.inner.TakeDemand(); isFound; demand, isFound = s.inner.TakeDemand() {
		if s.produce == nil {
			s.inner.RefuseTrack(demand.TrackName, uint64(transport.CodeNotFound))
		} else {
			s.startProducer(demand.TrackName)
		}
	}
}

func (s *source) endPublication() {
	s.addToNodeOnce() // Its binding may yet arrive.
	for w := range s.writers {
		w.endLog(media.EndLeft, 0)
	}
	s.inner.Close()
	s.hasEnded = true
	s.reviewOrigin()
	s.publisher.endpoint.adapter.HandleRouteChange(s.name)
}
