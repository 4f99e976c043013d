package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
)

func (f *pingFixture) setClientCount(clientCount int) {
	for c := f.client; len(f.pings.clients) < clientCount; {
		f.pings.clients = append(f.pings.clients, &client{endpoint: c.endpoint, clientSession: f, publisher: c.publisher, evidence: clientEvidence{input: c.evidence.input}})
	}
}

func TestProbesWaitForRoomInTheRunQueue(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const clientCount = 400
		f := newPingFixture(t)
		r, now := f.client.relay, f.mesh.Now
		f.setClientCount(clientCount)
		countBatchProbes := func(load processLoad) int {
			now, f.probeCount = now+batchInterval, 0
			f.pings.sendProbeBatch(now, func() processLoad { return load })
			return f.probeCount
		}
		f.probeCount = 0
		r.pingPublishersLocked()
		require.Equal(t, maxRunnablePerCore, f.probeCount)
		require.Zero(t, countBatchProbes(processLoad{time.Second, -100}))
		require.Equal(t, 5, countBatchProbes(processLoad{time.Second, 5}))
		require.Equal(t, 20, countBatchProbes(processLoad{time.Second + 20*cpuTimePerProbe, -100}), "other work does not displace the probes")
		require.Equal(t, clientCount-maxRunnablePerCore-25, countBatchProbes(processLoad{2 * time.Second, clientCount}))
		require.Equal(t, timing.Infinity, f.pings.sendProbeBatch(now, nil))
	})
}

func TestStallsBetweenQuickRoundsDoNotSpreadTheProbes(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		f := newPingFixture(t)
		f.setClientCount(250)
		for range 12 {
			f.mesh.AdvanceTime(150 * time.Millisecond)
			f.probeCount = 0
			f.runTicks(1)
			require.Equal(t, 250, f.probeCount)
		}
	})
}
