package node_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
)

const chordMeshSize = 40

// newChordMesh returns a ring with one chord from each relay, in which each relay has announced one name of its own.
func newChordMesh(t *testing.T) *nodetest.Mesh {
	t.Helper()
	m, random := nodetest.NewMesh(t, chordMeshSize), rand.New(rand.NewPCG(1, 2))
	for index := range chordMeshSize {
		for _, offset := range []int{1, 2 + random.IntN(chordMeshSize/2-2)} {
			m.AddLink(index, (index+offset)%chordMeshSize, false).SetDelay(time.Duration(1+random.IntN(2)) * nodetest.Step)
		}
	}
	for index, relay := range m.Relays {
		relay.Publish(fmt.Sprint("name/", index))
	}
	m.AdvanceTime(6 * time.Second)
	return m
}

// countDistances returns the number of distance entries that the relays receive during action.
func countDistances(relays []*nodetest.Relay, action func()) (count int) {
	for _, relay := range relays {
		count -= int(relay.Table.GetStatistics().DistanceCount)
	}
	action()
	for _, relay := range relays {
		count += int(relay.Table.GetStatistics().DistanceCount)
	}
	return count
}

func TestExitOfADrainedOriginCausesNoSearchForAPath(t *testing.T) {
	m := newChordMesh(t)
	origin, others := m.Relays[0], m.Relays[1:]
	origin.Table.Drain()
	m.AdvanceTime(3 * time.Second)
	distanceCount := countDistances(others, func() {
		for _, relay := range others {
			if endpoint := origin.GetEndpoint(relay); endpoint != nil {
				endpoint.Disconnect()
			}
		}
		m.AdvanceTime(5 * time.Second)
	})
	const linkCount = 2 * chordMeshSize
	require.LessOrEqual(t, distanceCount, 3*linkCount, "about one entry for each direction of a link")
}

func TestRelayFindsAnotherPathToADrainingOrigin(t *testing.T) {
	m := nodetest.NewMesh(t, 4)
	origin, edge := m.Relays[0], m.Relays[3]
	m.AddLink(0, 1, false)
	m.AddLink(0, 2, false).SetDelay(nodetest.Step)
	fastestLink := m.AddLink(1, 3, false)
	m.AddLink(2, 3, false)
	origin.Publish("ended")
	m.AdvanceTime(5 * time.Second)
	origin.Table.Drain()
	m.AdvanceTime(500 * time.Millisecond)

	fastestLink.Disconnect()
	m.AdvanceStep()
	m.AdvanceUntil(1500*time.Millisecond, "the edge has a parent", func() bool { return edge.Table.FindParentOwner(origin.ID) != nil })
}
