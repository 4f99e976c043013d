package publisher_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// rankMesh is a star whose leaves restart. Its clients publish the same names, in the order of their ranks.
type rankMesh struct {
	*nodetest.Mesh
	t       *testing.T
	names   []string
	clients []rankedClient
	// namesByID has the IDs of all processes of each relay.
	namesByID map[[2]uint64]string
}

type rankedClient struct {
	session    *nodetest.Publisher
	relayIndex int
}

const rankLeafCount = 4

func newRankMesh(t *testing.T, nameCount int) *rankMesh {
	m := &rankMesh{Mesh: nodetest.NewMesh(t, 1+rankLeafCount), t: t, names: nodetest.GenerateNames(0, nameCount), namesByID: map[[2]uint64]string{}}
	for leaf := 1; leaf <= rankLeafCount; leaf++ {
		m.AddLink(leaf, 0, leaf%2 == 0)
	}
	m.AdvanceTime(timing.Lease)
	return m
}

// publishNames opens a session of the client with rank, and requires IDs that its relay has never used.
func (m *rankMesh) publishNames(rank, relayIndex int) rankedClient {
	r := m.Relays[relayIndex]
	session := r.AddAuthenticatedPublisher("", uint64(1+rank))
	session.Publish(m.names...)
	for _, name := range m.names {
		for p := range r.Table.FindName([]byte(name)).IterateSiblings() {
			if key := [2]uint64{r.ID, p.ID}; p.GetPublisherOwner() == session {
				require.Empty(m.t, m.namesByID[key], "earlier name of the ID of %q", name)
				m.namesByID[key] = name
			}
		}
	}
	return rankedClient{session, relayIndex}
}

func (m *rankMesh) moveClient(rank, relayIndex int) {
	previous := m.clients[rank]
	m.clients[rank] = m.publishNames(rank, relayIndex)
	m.AdvanceTime(timing.Tick)
	previous.session.Session.Close()
}

// restartLeaf moves its clients away first.
func (m *rankMesh) restartLeaf(leaf int) {
	for rank, client := range m.clients {
		if client.relayIndex == leaf {
			m.moveClient(rank, 0)
		}
	}
	m.Relays[leaf].GetEndpoint(m.Relays[0]).Disconnect()
	m.Relays[leaf].Restart()
	m.AddLink(leaf, 0, leaf%2 == 0)
	m.AdvanceTime(time.Second)
}

// requireRanks lets the clients leave in turn, and requires the next one to be announced.
func (m *rankMesh) requireRanks() {
	for rank := len(m.clients) - 1; rank >= 0; rank-- {
		client := m.clients[rank]
		m.AdvanceTime(timing.Lease)
		for _, name := range m.names {
			announced := m.Relays[client.relayIndex].FindAnnounced(name)
			require.NotNil(m.t, announced, "rank %d", rank)
			require.True(m.t, announced.GetPublisherOwner() == client.session, "%q has not the publisher of rank %d", name, rank)
		}
		client.session.Session.Close()
	}
}

func TestMovesAndRestartsReuseNoIDAndKeepAllRanks(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m, random := newRankMesh(t, 300), rand.New(rand.NewPCG(seed, 0))
			for rank := range 2 + int(seed%2) {
				m.clients = append(m.clients, m.publishNames(rank, 1+rank))
				m.AdvanceTime([]time.Duration{0, nodetest.Step, time.Second}[seed%3])
			}
			m.AdvanceTime(time.Second)
			watcher := m.Relays[0].AddWatcher("")
			require.Len(t, watcher.ReadEvents(), len(m.names))
			for range 40 {
				switch random.IntN(8) {
				case 0:
					m.restartLeaf(1 + random.IntN(rankLeafCount))
				case 1:
					m.AdvanceTime(timing.Retention + time.Second)
				default:
					m.moveClient(random.IntN(len(m.clients)), random.IntN(len(m.Relays)))
				}
				require.Empty(t, watcher.ReadEvents())
			}
			m.requireRanks()
		})
	}
}

func TestStandbyKeepsItsRankThroughManyMoves(t *testing.T) {
	m := newRankMesh(t, 2)
	for rank := range 3 {
		m.clients = append(m.clients, m.publishNames(rank, 0))
	}
	for moveCount := range 3000 {
		m.moveClient(moveCount/500%2, moveCount%2)
	}
	m.requireRanks()
}

func TestMoveDoesNotUndoATakeoverInTransit(t *testing.T) {
	for _, newerHopID := range []uint64{0, 2} {
		m := nodetest.NewPath(t, 3, false)
		next, distant := m.Relays[1], m.Relays[2]
		next.GetEndpoint(distant).SetDelay(500 * time.Millisecond)
		m.AdvanceTime(timing.Lease)
		older, watcher := m.Relays[0].AddAuthenticatedPublisher("", 1), distant.AddWatcher("")
		older.Publish("live")
		m.AdvanceTime(timing.Lease)
		require.Equal(t, []string{"+live"}, watcher.ReadEvents())
		distant.AddAuthenticatedPublisher("", newerHopID).Publish("live")
		m.AdvanceTime(450 * time.Millisecond)
		next.AddAuthenticatedPublisher("", 1).Publish("live")
		older.Session.Close()
		var events []string
		for range 2 * timing.Lease / nodetest.Step {
			m.AdvanceTime(nodetest.Step)
			events = append(events, watcher.ReadEvents()...)
		}
		require.Equal(t, []string{"-live", "+live"}, events)
		for index, r := range m.Relays {
			require.Equal(t, distant.ID, r.FindAnnounced("live").GetOriginID(), "relay %d", index)
		}
	}
}

// The relay of the oldest publisher restarts, and that one returns before any claim.
func TestStandbyThatReturnsToItsRestartedRelayKeepsItsRank(t *testing.T) {
	for name, hopIDs := range map[string][]uint64{"below another standby": {1, 2, 3}, "below a winner without a run": {1, 0}} {
		t.Run(name, func(t *testing.T) {
			m := newRankMesh(t, 3000)
			for rank, hopID := range hopIDs {
				m.clients = append(m.clients, rankedClient{m.Relays[1+rank].AddAuthenticatedPublisher("", hopID), 1 + rank})
				m.clients[rank].session.Publish(m.names...)
				m.AdvanceTime(time.Second)
			}
			watcher := m.Relays[4].AddWatcher("")
			require.Len(t, watcher.ReadEvents(), len(m.names))
			m.Relays[1].GetEndpoint(m.Relays[0]).Disconnect()
			m.Relays[1].Restart()
			m.clients[0] = m.publishNames(0, 1)
			m.AddLink(1, 0, false)
			m.AdvanceTime(2 * timing.Lease)
			require.Empty(t, watcher.ReadEvents())
			m.requireRanks()
		})
	}
}

func TestStandbyThatMovesToARelayWithoutItsClaimsStaysAStandby(t *testing.T) {
	m := newRankMesh(t, 10)
	m.clients = []rankedClient{m.publishNames(0, 1), m.publishNames(1, 2)}
	m.Relays[3].GetEndpoint(m.Relays[0]).Disconnect()
	m.Relays[3].Restart()
	m.AdvanceTime(2 * timing.Lease)
	watcher := m.Relays[4].AddWatcher("")
	require.Len(t, watcher.ReadEvents(), len(m.names))
	m.clients[0] = m.publishNames(0, 3)
	m.AddLink(3, 0, false)
	m.AdvanceTime(2 * timing.Lease)
	require.Empty(t, watcher.ReadEvents())
	require.Equal(t, m.Relays[2].ID, m.Relays[3].FindAnnounced(m.names[0]).GetOriginID())
}

func TestRestartedRelayShowsNoTakeoverByItsReturningStandby(t *testing.T) {
	for _, linkDelay := range []time.Duration{0, time.Second} {
		m := newRankMesh(t, 1)
		shared := m.Relays[1]
		m.clients = []rankedClient{m.publishNames(0, 1), m.publishNames(1, 1)}
		m.AdvanceTime(time.Second)
		shared.GetEndpoint(m.Relays[0]).Disconnect()
		shared.Restart()
		shared.SetExpectingLinks(true)
		watcher := shared.AddWatcher("")
		winner := m.publishNames(1, 1)
		var events []string
		for elapsed := time.Duration(0); elapsed < 2*timing.Lease; elapsed += nodetest.Step {
			if elapsed == linkDelay {
				m.AddLink(1, 0, false).SetDelay(150 * time.Millisecond)
				shared.SetExpectingLinks(false)
			}
			if elapsed == 700*time.Millisecond {
				m.publishNames(0, 1)
			}
			m.AdvanceTime(nodetest.Step)
			events = append(events, watcher.ReadEvents()...)
		}
		require.Equal(t, []string{"+" + m.names[0]}, events, "linkDelay %v", linkDelay)
		require.True(t, shared.FindAnnounced(m.names[0]).GetPublisherOwner() == winner.session)
	}
}

// The publication at the crashed relay never ends.
func TestStandbyThatEndsItsNameAndPublishesItAgainTakesOver(t *testing.T) {
	m := newRankMesh(t, 1)
	m.clients = []rankedClient{m.publishNames(0, 1), m.publishNames(1, 2)}
	m.AdvanceTime(time.Second)
	m.Relays[1].GetEndpoint(m.Relays[0]).Disconnect()
	m.AdvanceTime(time.Second)
	moved := m.publishNames(0, 3).session
	m.AdvanceTime(time.Second)
	moved.Unpublish(m.names...)
	moved.Publish(m.names...)
	m.AdvanceTime(timing.Lease)
	require.Equal(t, m.Relays[3].ID, m.Relays[0].FindAnnounced(m.names[0]).GetOriginID())
}

// The newer publisher has vanished, so the standby is announced. Its next relay is younger than both.
func TestAnnouncedStandbyThatWasRestartedMovesWithoutAnEvent(t *testing.T) {
	m := newRankMesh(t, 1)
	m.clients = []rankedClient{m.publishNames(0, 1)}
	m.clients[0].session.Unpublish(m.names...)
	m.clients[0].session.Publish(m.names...)
	m.AdvanceTime(time.Second)
	winner := m.publishNames(1, 2).session
	m.restartLeaf(3)
	winner.IsSilent = true
	m.AdvanceTime(2 * timing.Lease)
	watcher := m.Relays[0].AddWatcher("")
	require.Len(t, watcher.ReadEvents(), 1)
	m.moveClient(0, 3)
	m.AdvanceTime(timing.Lease)
	require.Empty(t, watcher.ReadEvents())
}

// Version 0.3 passes no run on, so the next origin takes the move for a new publisher.
func TestStandbyWhoseClaimHasCrossedTheReleaseKeepsItsRank(t *testing.T) {
	m := newRankMesh(t, 1)
	m.Relays[3].GetEndpoint(m.Relays[0]).ReconnectAsRelease()
	m.clients = []rankedClient{m.publishNames(0, 1), m.publishNames(1, 2)}
	m.AdvanceTime(timing.Lease)
	m.moveClient(0, 3)
	m.AdvanceTime(timing.Lease)
	var violation error
	if originID := m.Relays[0].FindAnnounced(m.names[0]).GetOriginID(); originID == m.Relays[3].ID {
		violation = errors.New("the standby has taken over")
	}
	testsupport.ExpectFailure(t, violation)
}

// The second of three publishers must stay between two IDs that precede each process of relay 1, and so takes a random range there.
func TestMiddleStandbyReusesNoIDOfAnEarlierProcess(t *testing.T) {
	m := newRankMesh(t, 500)
	for rank := range 3 {
		m.clients = append(m.clients, m.publishNames(rank, 0))
		m.AdvanceTime(nodetest.Step)
	}
	var violation error
	namesByID := map[uint64]string{}
	for restartCount := 0; restartCount < 50 && violation == nil; restartCount++ {
		m.Relays[1].GetEndpoint(m.Relays[0]).Disconnect()
		m.AdvanceTime(timing.Lease)
		m.Relays[1].Restart()
		m.AddLink(1, 0, false)
		m.AdvanceTime(time.Second)
		session := m.Relays[1].AddAuthenticatedPublisher("", 2)
		session.Publish(m.names...)
		for _, name := range m.names {
			for p := range m.Relays[1].Table.FindName([]byte(name)).IterateSiblings() {
				if !p.IsLocal() {
					continue
				}
				if previous, isUsed := namesByID[p.ID]; isUsed && previous != name {
					violation = fmt.Errorf("process %d gives %q the ID of %q", restartCount, name, previous)
				}
				namesByID[p.ID] = name
			}
		}
		session.Session.Close()
	}
	testsupport.ExpectFailure(t, violation)
}

func TestIDOfAStandbyStatesNoWrongStartTime(t *testing.T) {
	m := newRankMesh(t, 1)
	m.clients = []rankedClient{m.publishNames(0, 1), m.publishNames(1, 0)}
	now := time.Unix(1_800_000_000, 0).Add(m.Now + time.Minute)
	m.restartLeaf(2)
	m.moveClient(0, 2)
	for key := range m.namesByID {
		if minted := publisher.DecodeIDTime(key[1], now); !minted.IsZero() {
			require.WithinDuration(t, now, minted, 2*time.Minute)
		}
	}
}

// The relay cannot tell the standby from a new publisher until its neighbor answers, and no start waits for that.
func TestRestartedRelayDoesNotAnnounceAStandbyThatReturnsFirst(t *testing.T) {
	m := newRankMesh(t, 1)
	shared := m.Relays[1]
	m.clients = []rankedClient{m.publishNames(0, 1), m.publishNames(1, 1)}
	m.AdvanceTime(time.Second)
	shared.GetEndpoint(m.Relays[0]).Disconnect()
	shared.Restart()
	m.AddLink(1, 0, false)
	m.publishNames(0, 1)
	m.AdvanceTime(time.Second)
	var violation error
	if shared.CountAnnounced() > 0 {
		violation = errors.New("the standby is announced within the lease of the winner")
	}
	testsupport.ExpectFailure(t, violation)
}
