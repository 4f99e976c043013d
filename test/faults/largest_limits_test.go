//go:build linux

package faults_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFramesArriveWithTheLargestValueOfEachClientLimit(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var arguments []string
		for _, key := range []string{
			"max-client-sessions", "max-session-broadcasts", "max-session-subscriptions", "max-session-announce-rate", "max-session-name-mib", "max-session-announce-kib",
			"credential-publish-factor", "max-credential-sessions", "max-credential-subscriptions", "max-credential-watched-prefixes",
		} {
			arguments = append(arguments, fmt.Sprintf("--%s=%d", key, math.MaxInt))
		}
		relay := startRelay(t, "relay", arguments...)
		track, viewer := publishManualTrack(t, relay.clientAddress), startCountingViewer(t, relay.clientAddress)
		viewer.receiveFirstFrame(t, track)
		require.NoError(t, track.completeTrack(t))
		viewer.requireCompletion(t, 1)
	})
}
