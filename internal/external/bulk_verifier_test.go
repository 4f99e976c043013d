package external

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func newBlockedLink(n *node.Node) *Link {
	return NewLinkLocked(Config{Session: blockedSession{}, PeerID: 77, Table: n.Table, Announcer: n.Announcer, Locker: &sync.Mutex{}, MaxAnnouncements: 1 << 20})
}

func TestEveryBroadcastOfAnExternalRelayIsVerified(t *testing.T) {
	const requesterID = 78
	m := nodetest.NewPath(t, 2, false)
	origin := m.Relays[0]
	origin.Publish("first")
	origin.Publish("second")
	m.AdvanceTime(time.Second)
	responderLink, r := newBlockedLink(origin.Node), &responder{proofRequest: proofRequest{requesterID: requesterID}}
	responderLink.refreshDirtyNamesLocked()
	exports := responderLink.takeExportsLocked()

	n := node.New(node.Config{RelayID: requesterID, OnRouteChange: func(string) {}}, origin.Table.GetTime())
	l, f := newBlockedLink(n), newTableFollower(origin.Table.GetRelayID(), 0)
	countClaims := func() int {
		l.Table.Review()
		return l.peer.CountClaims().Received
	}
	l.runUnderLock(func() {
		defer l.CloseLocked()
		for index := range MaxVerifiedBroadcasts {
			l.handleAnnounceLocked(v1.Announce{Active: true, Suffix: fmt.Append(nil, index), Hops: []uint64{9, meshMarker, originID, l.PeerID}})
		}
		_, err := parseAnnouncements(exports, &Statistics{}, func(message v1.Announce) {
			message.Hops = append(message.Hops, l.PeerID)
			l.handleAnnounceLocked(message)
			message.Suffix = []byte("stale")
			l.handleAnnounceLocked(message)
		})
		require.NoError(t, err)
		require.Equal(t, MaxVerifiedBroadcasts+3, l.verifierCount)
		require.NoError(t, l.applyTableFrameLocked(f, bytes.NewReader(responderLink.encodeTableLocked(r))))
		require.Equal(t, 2, countClaims())

		origin.Unpublish("first")
		m.AdvanceTime(time.Millisecond)
		require.NoError(t, l.applyTableFrameLocked(f, bytes.NewReader(responderLink.encodeTableLocked(r))))
		require.True(t, l.Table.FindName([]byte("first")).IsEnded())
		require.True(t, l.Table.FindName([]byte("second")).IsRouted())

		n.Advance(l.Table.GetTime() + evidenceTimeout + time.Millisecond)
		l.reviewBulkVerifiersLocked()
		require.Zero(t, countClaims())
	})
}

func TestEveryBroadcastOfAnEarlierReleaseBehindAnExternalRelayIsVerified(t *testing.T) {
	l := newBlockedLink(node.New(node.Config{RelayID: receiverID, OnRouteChange: func(string) {}}, time.Second))
	l.bulk.responders[originID] = bulkResponder{refusalCount: minRefusalCount}
	var violation error
	l.runUnderLock(func() {
		defer l.CloseLocked()
		for index := range MaxVerifiedBroadcasts + 1 {
			l.handleAnnounceLocked(v1.Announce{Active: true, Suffix: fmt.Append(nil, index), Hops: []uint64{9, meshMarker, originID, l.PeerID}})
		}
		require.GreaterOrEqual(t, l.countSingleVerifiersLocked(), MaxVerifiedBroadcasts)
		if waitingCount := len(l.bulk.verifiers); waitingCount > 0 {
			violation = fmt.Errorf("%d broadcasts wait for a table track that their responder refuses", waitingCount)
		}
	})
	testsupport.ExpectFailure(t, violation)
}
