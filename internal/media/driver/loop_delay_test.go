package driver

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFlowIsDelayedByItsLoopOnlyWhileThatGivesItNoTurns(t *testing.T) {
	a := newAudience(1, SessionConfig{IsClient: true})
	flow := a.streams[0].output.flow
	a.playFrames(30, 100, 1)
	require.False(t, flow.IsDelayedByLoop())
	a.playFrames(10, 100, 0)
	require.True(t, flow.IsDelayedByLoop())
	a.playFrames(2, 100, 1)
	require.False(t, flow.IsDelayedByLoop())
}
