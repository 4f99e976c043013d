package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

func TestPublisherThatLeavesADrainedRelayTakesOverWithinATick(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		m := nodetest.NewPath(t, 3, isV1)
		drained, viewer, fallback := m.Relays[0], m.Relays[1], m.Relays[2]
		drained.Publish("x")
		m.AdvanceTime(5 * time.Second)
		previous := viewer.FindAnnounced("x")

		drained.Table.HandOverRoutes()
		m.AdvanceTime(time.Second)
		require.Same(t, previous, viewer.FindAnnounced("x"))
		fallback.Publish("x")
		m.AdvanceTime(timing.Tick + nodetest.Step) // The confirmation takes a step.
		require.Equal(t, fallback.Table.GetRelayID(), viewer.FindAnnounced("x").GetOriginID())
		require.EqualValues(t, 2, viewer.Announcer.GetStatistics().StartCount)
	})
}
