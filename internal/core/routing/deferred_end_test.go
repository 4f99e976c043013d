package routing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
)

func TestEndIsNotDeferredForASuccessorThatHasLeft(t *testing.T) {
	m := nodetest.NewPath(t, 2, false)
	origin, standby, successor := m.Relays[0], m.Relays[1], m.Relays[0].AddPublisher()
	for _, r := range []*nodetest.Relay{standby, origin} {
		r.Publish("x")
		m.AdvanceTime(time.Second)
	}
	origin.GetEndpoint(standby).SetDelay(50 * time.Millisecond)
	successor.Publish("x")
	origin.Unpublish("x")
	successor.Unpublish("x")
	for _, duration := range []time.Duration{time.Second, 20 * time.Second} {
		m.AdvanceTime(duration)
		require.Equal(t, standby.ID, standby.FindAnnounced("x").GetOriginID())
	}
}
