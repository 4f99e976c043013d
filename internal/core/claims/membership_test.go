package claims_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// reusedID precedes the clocks of a nodetest.Mesh, like the ID of a standby.
const reusedID = 1<<52 + 1<<46

// requireOnlyNewName requires that "new" starts at each relay, that its end applies to it, and that "old" never starts again.
func requireOnlyNewName(t *testing.T, m *nodetest.Mesh, watcher *nodetest.Watcher) {
	t.Helper()
	for range 2 * timing.Lease / nodetest.Step {
		m.AdvanceTime(nodetest.Step)
		require.NotContains(t, watcher.ReadEvents(), "+old")
	}
	for index, r := range m.Relays {
		require.NotNil(t, r.FindAnnounced("new"), "relay %d", index)
		require.Equal(t, 1, r.CountAnnounced(), "relay %d", index)
	}
	m.Relays[0].Table.EndID(reusedID)
	m.AdvanceTime(timing.Tick)
	require.Equal(t, []string{"-new"}, watcher.ReadEvents())
}

func TestIDThatTheNextProcessReusesGetsItsNewName(t *testing.T) {
	for _, uptime := range []time.Duration{0, time.Second, 6 * time.Second, 16 * time.Second, 18 * time.Second, 19 * time.Second} {
		t.Run(uptime.String(), func(t *testing.T) {
			nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
				m := nodetest.NewPath(t, 3, isV1)
				origin, watcher := m.Relays[0], m.Relays[2].AddWatcher("")
				require.NoError(t, origin.Table.StartWithID("old", reusedID))
				m.AdvanceTime(time.Second)
				require.Equal(t, []string{"+old"}, watcher.ReadEvents())
				origin.GetEndpoint(m.Relays[1]).Disconnect()
				origin.Restart()
				link := m.AddLink(0, 1, isV1)
				m.AdvanceTime(uptime)
				require.NoError(t, origin.Table.StartWithID("new", reusedID))
				missingIDs := link.Remote.Link.GetPeer().HandleClaimedIDs(chain.Chain{origin.ID}, []uint64{reusedID})
				if uptime > 0 { // Otherwise the receiver has yet to learn of the new process.
					require.Equal(t, []uint64{reusedID}, missingIDs)
				}
				requireOnlyNewName(t, m, watcher)
			})
		})
	}
}

func TestIDThatIsReusedDuringAPartitionGetsItsNewName(t *testing.T) {
	for name, heal := range map[string]func(link *nodetest.Endpoint){
		"resumed link": func(*nodetest.Endpoint) {},
		"new link":     (*nodetest.Endpoint).Reconnect,
		"link of 0.3":  (*nodetest.Endpoint).ReconnectAsRelease,
	} {
		for _, delay := range []time.Duration{0, 4 * time.Second} {
			t.Run(fmt.Sprint(name, " after ", delay), func(t *testing.T) {
				nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
					m := nodetest.NewPath(t, 4, isV1)
					origin, watcher, link := m.Relays[0], m.Relays[3].AddWatcher(""), m.Relays[1].GetEndpoint(m.Relays[2])
					require.NoError(t, origin.Table.StartWithID("old", reusedID))
					m.AdvanceTime(time.Second)
					link.IsCut, link.Remote.IsCut = true, true
					origin.Table.EndID(reusedID)
					m.AdvanceTime(timing.Retention + 2*timing.Tick)
					require.Equal(t, []string(nil), watcher.ReadEvents())
					require.NoError(t, origin.Table.StartWithID("new", reusedID))
					m.AdvanceTime(delay)
					link.IsCut, link.Remote.IsCut = false, false
					heal(link)
					requireOnlyNewName(t, m, watcher)
				})
			})
		}
	}
}

// The receiver has restarted too, so it has the live sets of both processes, and neither name.
func TestNameOfAnIDInTwoLiveSetsIsNotGuessed(t *testing.T) {
	m := nodetest.NewPath(t, 3, false)
	origin, transit, edge := m.Relays[0], m.Relays[1], m.Relays[2]
	require.NoError(t, origin.Table.StartWithID("old", reusedID))
	m.AdvanceTime(time.Second)
	origin.GetEndpoint(transit).Disconnect()
	origin.Restart()
	m.AddLink(0, 1, false)
	require.NoError(t, origin.Table.StartWithID("new", reusedID))
	m.AdvanceTime(timing.Tick)
	edge.Restart()
	link := m.AddLink(1, 2, false)
	link.Remote.ReadBytesPerSecond = 1 // The claims of transit wait.
	m.AdvanceTime(2 * timing.Tick)
	link.Remote.Link.GetPeer().HandleClaim(chain.Chain{origin.ID, transit.ID}, reusedID, 0, []byte("old"))
	link.Remote.ReadBytesPerSecond = 0
	m.AdvanceTime(2 * timing.Lease)
	require.Nil(t, edge.FindAnnounced("old"))
}
