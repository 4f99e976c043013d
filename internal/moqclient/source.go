package moqclient

import (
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
	inner      *media.Source
	writers    map[*TrackWriter]struct{} // Those that have not ended.
	boundLinks []*mediaLink
	// newestLink is the latest session that has a binding, and newest is its publication.
	newestLink *mediaLink
	newest     media.Publication
}

func (p *Publisher) newSource(name string, served *tracks) *source {
	return &source{tracks: served, publisher: p, name: name, writers: map[*TrackWriter]struct{}{}}
}

func (s *source) addToNodeOnce() {
	if e := s.publisher.endpoint; s.inner == nil {
		s.inner = e.node.AddSource(media.SourceConfig{Broadcast: s.name, OnReady: e.loop.NewTask(s.serveDemands).Schedule})
	}
}

// bindPublication states the publication that the relay of link has assigned. Those of two sessions can arrive in any order.
func (s *source) bindPublication(link *mediaLink, assigned media.Publication) {
	if slices.Contains(s.boundLinks, link) {
		return
	}
	s.addToNodeOnce()
	s.boundLinks = append(slices.DeleteFunc(s.boundLinks, func(other *mediaLink) bool { return other.isClosed }), link)
	s.inner.AddPublication(assigned, link.neighbor)
	if s.newestLink != nil && s.newestLink.number > link.number {
		s.inner.AddPublication(s.newest, s.newestLink.neighbor)
	} else {
		s.newestLink, s.newest = link, assigned
	}
}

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
	s.publisher.endpoint.adapter.HandleRouteChange(s.name)
}
