package mediasim

import (
	"testing"

	"github.com/relaymesh/relaymesh/internal/core/node"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/lite"
)

// realRouting runs the announcement core beside the frames, over links with the same delays and faults.
type realRouting struct {
	world      *world
	mesh       *nodetest.Mesh
	links      map[*nodetest.Endpoint]*peerLink
	publishers map[*publication]*nodetest.Publisher // Until the publication ends.
}

func newRealRouting(tb testing.TB, w *world) routing {
	return &realRouting{
		world:      w,
		mesh:       nodetest.NewMesh(tb, len(w.relays)),
		links:      map[*nodetest.Endpoint]*peerLink{},
		publishers: map[*publication]*nodetest.Publisher{},
	}
}

func (m *realRouting) getNode(r *relay) *node.Node { return m.mesh.Relays[r.index].Node }

func (m *realRouting) advanceRouting() {
	for p, session := range m.publishers {
		session.IsSilent = p.endpoint.connection.isClosed
	}
	m.mesh.AdvanceTime(m.world.now - m.mesh.Now)
	for _, p := range m.world.publications {
		if session := m.publishers[p]; session != nil && !p.endpoint.process.hasExited && m.findID(p, session) != p.ID {
			replacement := *p
			replacement.ID, p.endTime = m.findID(p, session), m.world.now
			delete(m.publishers, p)
			m.publishers[&replacement] = session
			m.world.addPublication(&replacement)
		}
	}
}

func (m *realRouting) handleLinkChange(l *peerLink) {
	first, second := m.mesh.Relays[l.relays[0].index], m.mesh.Relays[l.relays[1].index]
	e := first.GetEndpoint(second)
	switch isLinked := e != nil && !e.IsCut; {
	case l.isUp() && !isLinked:
		e = m.mesh.AddLink(l.relays[0].index, l.relays[1].index, m.world.drawChance(2))
		e.SetDelay(l.delay)
		m.links[e], m.links[e.Remote] = l, l
	case !l.isUp() && isLinked:
		e.IsCut, e.Remote.IsCut = true, true
		firstNode, secondNode := first.Node, second.Node
		m.world.runAt(l.connection.quietTime, func() {
			firstNode.RemoveLink(e.Link)
			secondNode.RemoveLink(e.Remote.Link)
		})
	}
}

func (m *realRouting) handleRelayChange(r *relay) {
	if r.isDraining {
		m.getNode(r).Table.HandOverRoutes()
	} else {
		m.mesh.Relays[r.index].Restart()
	}
}

func (m *realRouting) startPublication(p *publication) uint64 {
	session := m.mesh.Relays[p.origin.index].AddPublisher()
	session.Publish(track.Broadcast)
	m.publishers[p] = session
	return m.findID(p, session)
}

// findID returns the ID that the origin has for session's publication. It changes if two origins have minted the same.
func (m *realRouting) findID(p *publication, session *nodetest.Publisher) uint64 {
	for sibling := range m.getNode(p.origin).Table.FindName([]byte(track.Broadcast)).IterateSiblings() {
		if sibling.GetOwner() == session {
			return sibling.ID
		}
	}
	return p.ID
}

func (m *realRouting) endPublication(p *publication) {
	m.publishers[p].IsSilent = true
	m.publishers[p].Session.Close()
	delete(m.publishers, p)
}

func (m *realRouting) findLink(r *relay, target media.Publication) *peerLink {
	owner := m.getNode(r).Announcer.FindPublication([]byte(track.Broadcast), target.ID).Owner
	if owner == nil {
		owner = m.getNode(r).Table.FindParentOwner(target.Origin)
	}
	e, _ := owner.(*nodetest.Endpoint)
	return m.links[e]
}

func (m *realRouting) listPublications(r *relay) (publications []media.Publication) {
	for id, originID := range m.getNode(r).Announcer.IteratePublications([]byte(track.Broadcast)) {
		publications = append(publications, media.Publication{ID: id, Origin: originID})
	}
	return publications
}

func (m *realRouting) findAnnounced(r *relay) media.Publication {
	if p := m.mesh.Relays[r.index].FindAnnounced(track.Broadcast); p != nil {
		return media.Publication{ID: p.ID, Origin: p.GetOriginID()}
	}
	return media.Publication{}
}

// getState requires real routing.
func (r *relay) getState(p *publication) lite.State {
	switch known := r.world.routing.(*realRouting).getNode(r).Announcer.FindPublication([]byte(track.Broadcast), p.ID); {
	case known.IsEnded:
		return lite.StateLeft
	case known.IsAnnounced:
		return lite.StateAnnounced
	case known.Owner != nil:
		return lite.StateHidden
	}
	return lite.StateAbsent
}

func TestSchedulesOnRealRouting(t *testing.T) {
	runSchedules(t, setup{classes: classes, newRouting: func(w *world) routing { return newRealRouting(t, w) }}, 700)
}
