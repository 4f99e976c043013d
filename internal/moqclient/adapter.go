package moqclient

import (
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/media/litedriver"
)

// startAdapter connects a relay without records.
func (l *mediaLink) startAdapter() {
	protocol := litedriver.New(l.endpoint.adapter, l.streams, litedriver.Config{Config: lite.Config{
		Remote:         lite.RemoteRelay,
		Directory:      directory{l},
		IsForeignRelay: l.session.hasNoLeases.Load,
		IsReplaced:     func() bool { return l.endpoint.latestLink.origin != l.origin },
	}})
	l.Protocol, l.neighbor = protocol, protocol.GetNeighbor()
}

// directory implements lite.Directory.
type directory struct{ link *mediaLink }

// FindServed lets the hop ID stand for the publication, since the relay states none.
func (d directory) FindServed(broadcast string) lite.Served {
	session := d.link.session
	p := session.publisher
	p.mutex.Lock()
	served, hopID, activeNumber := p.getSourceLocked(broadcast), p.publications[broadcast].hopID, session.getActiveNumberLocked(broadcast)
	p.mutex.Unlock()
	if served == nil || d.link.origin.session != session {
		return lite.Served{}
	}
	publication := media.Publication{ID: hopID}
	served.bindPublication(d.link, publication)
	return lite.Served{Publication: publication, ActiveNumber: activeNumber, HopID: hopID}
}

func (d directory) FindPublication(broadcast string, id uint64) (media.Publication, lite.State) {
	route, hasPublisherLeft := d.link.endpoint.routes[broadcast], d.link.session.hasPublisherLeft
	switch {
	case route == nil:
	case route.announced.ID == id:
		return route.announced, lite.StateAnnounced
	case hasPublisherLeft != nil && hasPublisherLeft(broadcast, id):
		return media.Publication{ID: id}, lite.StateLeft
	case route.announced.ID != 0:
		return media.Publication{ID: id}, lite.StateReplaced
	}
	return media.Publication{ID: id}, lite.StateAbsent
}

func (d directory) FindNextHop(broadcast string, publication media.Publication) media.Route {
	return d.link.endpoint.FindNextHop(broadcast, publication)
}
