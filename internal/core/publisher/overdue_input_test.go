package publisher_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

func TestFirstStartThatHasWaitedInTheRelayNeedsAPingAnswer(t *testing.T) {
	m := nodetest.NewPath(t, 2, false)
	session := m.Relays[0].Table.Publishers.OpenSession(publisher.SessionConfig{RequestedAt: m.Now, HasEcho: true, IsInputOverdue: func() bool { return true }})
	m.AdvanceTime(time.Second)
	require.NoError(t, session.Publish([]byte("x"), 0))
	m.AdvanceTime(timing.Tick)
	for _, r := range m.Relays {
		require.Nil(t, r.FindAnnounced("x"))
	}
	session.HandlePingAnswer(m.Now)
	m.AdvanceTime(nodetest.Step)
	for _, r := range m.Relays {
		require.NotNil(t, r.FindAnnounced("x"))
	}
}
