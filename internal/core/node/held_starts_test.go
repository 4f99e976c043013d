package node_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

const (
	backlogNameCount = 6000
	backlogLateness  = 40 * time.Millisecond
)

// backlogMesh has an edge that applies the claims of older within 3 s, and those of newer within 12 s.
type backlogMesh struct {
	*nodetest.Mesh
	older, newer, other, edge *nodetest.Relay
}

// startBacklog lets newer publish firstName, and then the last lateRivalCount names of older behind its own.
func startBacklog(t *testing.T, lateness time.Duration, firstName string, lateRivalCount int) backlogMesh {
	m := backlogMesh{Mesh: nodetest.NewMesh(t, 4)}
	m.older, m.newer, m.other, m.edge = m.Relays[0], m.Relays[1], m.Relays[2], m.Relays[3]
	m.AddLink(0, 3, true).Remote.ReadBytesPerSecond = 1_500_000 // runLateTicks grants a tenth of that.
	m.AddLink(1, 3, true).Remote.ReadBytesPerSecond = 350_000
	m.AddLink(2, 3, true)
	runLateTicks(m.Mesh, lateness, 2*time.Second)
	m.older.Publish(slices.Concat([]string{"contested"}, nodetest.GenerateNames(0, backlogNameCount))...)
	runLateTicks(m.Mesh, lateness, timing.Tick)
	ownNames := nodetest.GenerateNames(backlogNameCount, backlogNameCount-lateRivalCount)
	m.newer.Publish(slices.Concat([]string{firstName}, ownNames, nodetest.GenerateNames(backlogNameCount-lateRivalCount, lateRivalCount))...)
	return m
}

func TestLateClaimOfABacklogEndsNoName(t *testing.T) {
	const rivalCount = 1000
	m := startBacklog(t, backlogLateness, "contested", rivalCount)
	runLateTicks(m.Mesh, backlogLateness, 16*time.Second)
	require.Equal(t, 1+2*backlogNameCount-rivalCount, m.edge.CountAnnounced())
	require.EqualValues(t, 1, m.edge.Announcer.GetStatistics().FaultEndCount, "only the first name has started before the backlog showed a rival")
	require.Equal(t, m.newer.ID, m.edge.FindAnnounced(nodetest.GenerateNames(backlogNameCount-1, 1)[0]).GetOriginID())
}

func TestBacklogHoldsStartsOnlyAtALateRelayWithAContestedName(t *testing.T) {
	for _, test := range []struct {
		lateness  time.Duration
		firstName string
		isHeld    bool
	}{{backlogLateness, "contested", true}, {backlogLateness, "uncontested", false}, {0, "contested", false}} {
		m := startBacklog(t, test.lateness, test.firstName, 0)
		runLateTicks(m.Mesh, test.lateness, 4*time.Second)
		require.Equal(t, test.isHeld, m.edge.CountAnnounced() < backlogNameCount, "%+v", test)
	}
}

func TestLocalAndLaterStartsPassHeldOnes(t *testing.T) {
	m := startBacklog(t, backlogLateness, "contested", 0)
	runLateTicks(m.Mesh, backlogLateness, time.Second)
	m.edge.Publish("local")
	require.NotNil(t, m.edge.FindAnnounced("local"))
	runLateTicks(m.Mesh, backlogLateness, timing.NewPublicationAge)
	m.other.Publish("later")
	require.NotNil(t, m.edge.FindAnnounced("later"))
	require.Less(t, m.edge.CountAnnounced(), backlogNameCount)
}

func TestHoldEndsWhenTheClaimsOfItsBacklogStop(t *testing.T) {
	m := startBacklog(t, backlogLateness, "contested", 0)
	runLateTicks(m.Mesh, backlogLateness, time.Second)
	m.edge.GetEndpoint(m.newer).ReadBytesPerSecond = 1
	runLateTicks(m.Mesh, backlogLateness, timing.FreshAge+time.Second)
	require.Greater(t, m.edge.CountAnnounced(), backlogNameCount)
}

// The members of other join without a fresh stamp, like publications that have become reachable.
func TestTakeoverInABacklogDoesNotWaitForItsOtherClaims(t *testing.T) {
	m := startBacklog(t, backlogLateness, "contested", 0)
	m.edge.Publish("local")
	output := m.other.GetEndpoint(m.edge)
	output.IsCut, output.Remote.ReadBytesPerSecond = true, 20_000
	runLateTicks(m.Mesh, backlogLateness, timing.FreshAge)
	m.other.Publish(append([]string{"local"}, nodetest.GenerateNames(2*backlogNameCount, 1000)...)...)
	output.IsCut = false
	runLateTicks(m.Mesh, backlogLateness, 4*time.Second)
	require.Equal(t, m.other.ID, m.edge.FindAnnounced("local").GetOriginID())
}

// The edge starts its own name before a live set shows the backlog that has the rival.
func TestNameThatStartsBeforeItsBacklogShowsRestartsInTime(t *testing.T) {
	const restartWindow = 8 * time.Second
	m := startBacklog(t, backlogLateness, "contested", 0)
	m.edge.Publish("local")
	runLateTicks(m.Mesh, backlogLateness, timing.Tick)
	m.edge.GetEndpoint(m.newer).ReadBytesPerSecond /= 2
	m.newer.Publish("local")
	runLateTicks(m.Mesh, backlogLateness, restartWindow)
	var violation error
	if m.edge.FindAnnounced("local").IsLocal() {
		violation = errors.New("the takeover is still due after 8 s")
	}
	runLateTicks(m.Mesh, backlogLateness, 3*restartWindow)
	require.Equal(t, m.newer.ID, m.edge.FindAnnounced("local").GetOriginID())
	testsupport.ExpectFailure(t, violation)
}

// The claims of 2,000 names take several ticks, so they are late too.
func TestBacklogOfASlowLinkDelaysNoStartOfAnotherOrigin(t *testing.T) {
	for _, nameCount := range []int{1, 2000} {
		m := startBacklog(t, backlogLateness, "contested", 0)
		m.edge.GetEndpoint(m.other).ReadBytesPerSecond = 1_500_000
		runLateTicks(m.Mesh, backlogLateness, time.Second)
		names := nodetest.GenerateNames(2*backlogNameCount, nameCount)
		m.other.Publish(names...)
		runLateTicks(m.Mesh, backlogLateness, 2*time.Second)
		for _, name := range names {
			require.NotNil(t, m.edge.FindAnnounced(name), name)
		}
		require.Less(t, m.edge.CountAnnounced(), backlogNameCount, "the names of older are still held")
	}
}

// The claim of other arrives after newer has listed a higher ID, which could be of the same name.
func TestLaterStartBehindASlowLinkDelaysNoStartOfAnotherOrigin(t *testing.T) {
	const startTimeout = 3 * time.Second
	m := startBacklog(t, backlogLateness, "contested", 0)
	runLateTicks(m.Mesh, backlogLateness, time.Second)
	m.other.GetEndpoint(m.edge).Delay = 2 * timing.Tick
	m.other.Publish("uncontested")
	runLateTicks(m.Mesh, backlogLateness, timing.Tick)
	m.newer.Publish("newest")
	runLateTicks(m.Mesh, backlogLateness, startTimeout)
	var violation error
	if m.edge.FindAnnounced("uncontested") == nil {
		violation = errors.New("an uncontested name of another link has not started after 3 s")
	}
	runLateTicks(m.Mesh, backlogLateness, 16*time.Second)
	require.NotNil(t, m.edge.FindAnnounced("uncontested"))
	testsupport.ExpectFailure(t, violation)
}
