package media

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var earlierPublication, laterPublication = Publication{ID: 3}, Publication{ID: 5}

// newMovedReplica returns a replica that adapters have described under both publications, and that has been idle since.
func newMovedReplica(m *testMesh) *replica {
	relay := m.addRelay()
	relay.routeThrough(m.addRelay()).isBlocked = true
	r := relay.openTrack(testTrack).openReplica(1)
	for _, publication := range []Publication{earlierPublication, laterPublication} {
		r.mergeInfo(LogInfo{LogHeader: LogHeader{ID: 1}, Publications: []Publication{publication}})
	}
	m.advanceTime(3 * RetryInterval)
	return r
}

func requestLog(t *testing.T, r *replica, publication Publication) {
	t.Helper()
	request := Request{Subscription: 1, Track: testTrack, Log: 1, Publication: publication, Ranges: RangeSet{allPositions}}
	require.NoError(t, r.node.AddSession(SessionConfig{}).HandleMessage(request))
}

func TestAlternativeIsTriedOnlyAfterItsReadersHaveWaited(t *testing.T) {
	m := &testMesh{TB: t}
	r := newMovedReplica(m)
	requestLog(t, r, earlierPublication)
	m.advanceTime(RetryInterval - testStep)
	require.Equal(t, laterPublication, r.getLocation())
	m.advanceTime(2 * RetryInterval)
	require.Equal(t, earlierPublication, r.getLocation())
}

func TestAlternativeOfAnotherNodeDoesNotMoveTheLocationBack(t *testing.T) {
	m := &testMesh{TB: t}
	reversed := newMovedReplica(m)
	requestLog(t, reversed, earlierPublication)
	m.advanceTime(3 * RetryInterval)
	require.Equal(t, earlierPublication, reversed.getLocation())
	for _, known := range [][]Publication{nil, {earlierPublication}, {laterPublication}} {
		r := m.addRelay().openTrack(testTrack).openReplica(1)
		if known != nil {
			r.mergeInfo(LogInfo{LogHeader: LogHeader{ID: 1}, Publications: known})
		}
		r.mergeInfo(reversed.describeLog())
		require.Equal(t, laterPublication, r.getLocation(), "known publications: %v", known)
		require.Equal(t, earlierPublication, r.alternative, "known publications: %v", known)
	}
}

func TestOrderOfAWriterReplacesAnAssumedOne(t *testing.T) {
	r := newMovedReplica(&testMesh{TB: t})
	r.mergeInfo(LogInfo{LogHeader: LogHeader{ID: 1}, Publications: []Publication{laterPublication, earlierPublication}})
	require.Equal(t, earlierPublication, r.getLocation())
	require.False(t, r.describeLog().IsOrderAssumed)
}

func TestRequestsThatReplaceEachOtherDoNotKeepAnUnconfirmedLocationAlive(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	p.publisher.writeGroups(1, 10)
	p.publisher.link.closeLink(true)
	p.peerLink.closeLink(true)
	peer := p.edge.AddSession(SessionConfig{})
	request := Request{Track: testTrack, Log: p.lastLogID, Publication: Publication{ID: 2, Origin: 99}, Ranges: RangeSet{{Position{Group: 5}, Infinity}}}
	for deadline := p.now + 3*SettleTimeout; p.now < deadline; {
		request.Subscription++
		require.NoError(t, peer.HandleMessage(request))
		p.advanceTime(2 * testStep)
		if _, isUnavailable := peer.TakeMessage().(Unavailable); isUnavailable {
			return
		}
		require.NoError(t, peer.HandleMessage(Cancel{Subscription: request.Subscription}))
	}
	t.Fatalf("the relay has held %d requests in succession, expected an Unavailable", request.Subscription)
}

func TestFormerOriginFindsAMovedLogBehindAnAdapter(t *testing.T) {
	p := newTestPath(t, ViewerConfig{})
	p.publisher.writeGroups(1, 10)
	p.publisher.link.closeLink(true)
	p.peerLink.closeLink(true)
	p.publisher.moveTo(p.edge, 2)
	p.viewer.SetAnnounced(p.publisher.publication)
	p.publisher.writeGroups(1, 10)

	link := p.origin.linkTo(p.edge)
	link.dropsLocate, p.origin.routes[2] = true, Route{Session: link.Session}
	p.viewer.link.closeLink(true)
	p.nodes[slices.IndexFunc(p.nodes, func(n *testNode) bool { return n.Node == p.viewer.track.node })].routeThrough(p.origin)
	p.publisher.writeGroups(1, 10)
	p.advanceTime(2 * RetryInterval)
	require.Equal(t, makeReception(6), p.viewer.getReception())
}
