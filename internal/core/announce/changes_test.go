package announce_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/announce"
	"github.com/relaymesh/relaymesh/internal/core/blocklist"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

type changeList []announce.Change

func (l *changeList) HandleChange(change announce.Change, _, _ *claims.Publication) {
	*l = append(*l, change)
}

func observeChanges(m *nodetest.Mesh, relayIndex int, reportsAll bool) *changeList {
	changes := &changeList{}
	m.Relays[relayIndex].Announcer.SetObserver(changes)
	m.Relays[relayIndex].Announcer.ReportAllChanges(reportsAll)
	return changes
}

func TestObserverGetsTheCauseOfEachChange(t *testing.T) {
	for reportsAll, expected := range map[bool]changeList{
		true: {
			announce.StartPublish, announce.EndTakeover, announce.StartTakeover, announce.EndDeparture, announce.StartFailover, announce.EndTimeout,
		},
		false: {announce.EndTakeover, announce.EndTimeout},
	} {
		m := nodetest.NewMesh(t, 1)
		changes := observeChanges(m, 0, reportsAll)
		standby := addContender(m, 0)
		newer := addContender(m, 1)
		advanceWithStamps(m, 3*time.Second, standby, newer)
		newer.Peer.HandleEnd(newer.Publication)
		advanceWithStamps(m, time.Second, standby)
		m.AdvanceTime(2 * timing.Lease)
		require.Equal(t, expected, *changes)
	}
}

func TestBlockedNameEndsAndStartsOnlyAfterItsRelease(t *testing.T) {
	m := nodetest.NewMesh(t, 1)
	changes, announcer := observeChanges(m, 0, true), m.Relays[0].Announcer
	older := addContender(m, 0)
	announcer.SetBlocklist(blocklist.New([]string{"x"}))
	announcer.ReviewName([]byte("x"))
	require.Nil(t, m.Relays[0].FindAnnounced("x"))
	newer := addContender(m, 1)
	advanceWithStamps(m, 2*timing.Retention, older, newer)
	require.Equal(t, changeList{announce.StartPublish, announce.EndBlock}, *changes)

	announcer.SetBlocklist(nil)
	announcer.ReviewName([]byte("x"))
	advanceWithStamps(m, time.Second, older, newer)
	require.True(t, newer.IsAnnounced())
	require.Len(t, *changes, 3)
}
