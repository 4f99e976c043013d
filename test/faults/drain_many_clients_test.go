//go:build linux

package faults_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/netem"
)

func TestDrainAndRestartWithManyClientsCauseNoGap(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		edge := startRelay(t, "edge")
		origin := startRelay(t, "origin", "--peer", startPath(t, edge.peerAddress, netem.Properties{Delay: 100 * time.Millisecond}).address)
		for range 900 {
			dialClient(t, origin.clientAddress)
		}
		require.NoError(t, dialClient(t, origin.clientAddress).Publish(nil, "x"))
		requireContinuation(t, origin, recordWatch(t, dialClient(t, edge.clientAddress), ""))
	})
}
