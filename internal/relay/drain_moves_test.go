package relay_test

import (
	"crypto/tls"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
	"github.com/relaymesh/relaymesh/internal/transport/quicloop"
)

// startBusyListener returns the address of a relay that refuses each dial for lack of CPU time.
func startBusyListener(t *testing.T) string {
	refusal := (&clientquic.BusyError{Cause: "no CPU time", RetryDelay: clientquic.MaxRetryDelay}).FormatReason()
	socket := listenOnNewHost(t)
	endpoint, err := quicloop.NewLoop().AddEndpoint(socket, quicloop.Options{
		Config:    quic.Config{TLS: &tls.Config{}},
		AdmitDial: func(quicloop.IncomingDial) quicloop.Admission { return quicloop.Admission{Refusal: refusal} },
	})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, quicloop.AbortEndpoints([]*quicloop.Endpoint{endpoint})) })
	return socket.LocalAddr().String()
}

// blockedMove is a drain whose clients have a busy fallback, and another that is cordoned.
type blockedMove struct {
	draining, fallback *testRelay
	busyAddress        string
}

func prepareBlockedMove(t *testing.T) blockedMove {
	m := blockedMove{startRelay(t, "draining", withDrainTimeout(config.DefaultDrainTimeout)), startRelay(t, "fallback"), startBusyListener(t)}
	linkPath(t, m.draining, m.fallback)
	return m
}

// dialClient counts the client in movingCount at its first dial after this one.
func (m blockedMove) dialClient(t *testing.T, movingCount *atomic.Int64) *client.Client {
	var dialCount atomic.Int64
	mesh, err := client.Dial(t.Context(), m.draining.GetClientAddress(), client.Options{
		FallbackAddresses: []string{m.busyAddress, m.fallback.GetClientAddress()},
		GetTLS: func() *tls.Config {
			if dialCount.Add(1) == 2 {
				movingCount.Add(1)
			}
			return unverifiedTLS
		},
	})
	require.NoError(t, err)
	t.Cleanup(mesh.Close)
	return mesh
}

func (m blockedMove) startDrain(t *testing.T) <-chan error {
	require.NoError(t, m.fallback.SetCordoned(true))
	return m.draining.startDrain()
}

func (r *testRelay) startDrain() <-chan error {
	result := make(chan error, 1)
	go func() { result <- r.Drain() }()
	return result
}

func TestDrainServesClientsWhoseNextRelayIsBusy(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		m, movingCount := prepareBlockedMove(t), &atomic.Int64{}
		publisher, observer := m.dialClient(t, movingCount), m.fallback.observeAll()
		require.NoError(t, publisher.Publish(produceNumbers, "x"))
		v := startViewer(t, m.dialClient(t, movingCount))

		result := m.startDrain(t)
		time.Sleep(10 * time.Second)
		require.Empty(t, result)
		v.waitForMoreFrames(t)
		require.NoError(t, publisher.Publish(nil, "late"))
		observer.waitForEvents("late", active)

		require.NoError(t, m.fallback.SetCordoned(false))
		openTime := time.Now()
		require.NoError(t, <-result)
		assert.Less(t, time.Since(openTime), 5*time.Second)
		time.Sleep(5 * time.Second)
		assert.Equal(t, []bool{true, true}, v.getEvents())
		assert.Equal(t, []string{active}, observer.getEvents("x"))
	})
}

func TestDrainAsksFurtherClientsOnlyAsMovesFinish(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		const clientCount = relay.MoveWindowSize + 20
		m, movingCount := prepareBlockedMove(t), &atomic.Int64{}
		for range clientCount {
			m.dialClient(t, movingCount)
		}
		waitUntilEqual(t, clientCount, func() int { return m.draining.getStatus().Counts.ClientSessions })
		result := m.startDrain(t)
		time.Sleep(2 * time.Second)
		assert.EqualValues(t, relay.MoveWindowSize, movingCount.Load())
		require.NoError(t, m.fallback.SetCordoned(false))
		require.NoError(t, <-result)
		assert.Equal(t, clientCount, m.fallback.getStatus().Counts.ClientSessions)
	})
}

func TestMoveThatNeverFinishesDoesNotOutlastTheLimitOfADrain(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		m := prepareBlockedMove(t)
		m.dialClient(t, &atomic.Int64{})
		waitUntilEqual(t, 1, func() int { return m.draining.getStatus().Counts.ClientSessions })
		startTime := time.Now()
		require.NoError(t, <-m.startDrain(t))
		assert.InDelta(t, 28*time.Second, time.Since(startTime), float64(500*time.Millisecond))
	})
}

func TestClientsWithoutAnotherRelayDoNotProlongADrain(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		const clientCount = relay.MoveWindowSize + 20
		draining := startRelay(t, "draining", withDrainTimeout(config.DefaultDrainTimeout))
		for range clientCount {
			dialMesh(t, draining)
		}
		startTime := time.Now()
		require.NoError(t, draining.Drain())
		assert.Less(t, time.Since(startTime), 3*time.Second)
	})
}

// checkNameOutlastsNeighborRestart calls startDrain, whose drain must last for over 11 s.
func checkNameOutlastsNeighborRestart(t *testing.T, draining *testRelay, isDialer bool, startDrain func(*testing.T) <-chan error) <-chan error {
	neighbor, edge := startRelay(t, "neighbor"), startRelay(t, "edge")
	if linkPath(t, neighbor, edge); isDialer {
		linkPath(t, draining, neighbor)
	} else {
		linkPath(t, neighbor, draining)
	}
	draining.publishNames("", "x")
	observer := edge.observeAll()
	observer.waitForEvents("x", active)

	result := startDrain(t)
	time.Sleep(5 * time.Second)
	neighbor.killRelay()
	neighbor.startSuccessor()
	time.Sleep(timing.Lease + time.Second)
	assert.Empty(t, result)
	assert.Equal(t, []string{active}, observer.getEvents("x"))
	return result
}

func TestDrainThatAMoveProlongsLinksToARestartedNeighbor(t *testing.T) {
	runVirtualCases(t, map[string]bool{"the draining relay dials": true, "the neighbor dials": false}, func(t *testing.T, isDialer bool) {
		m := prepareBlockedMove(t)
		m.dialClient(t, &atomic.Int64{})
		result := checkNameOutlastsNeighborRestart(t, m.draining, isDialer, m.startDrain)
		require.NoError(t, m.fallback.SetCordoned(false))
		require.NoError(t, <-result)
	})
}

func TestDrainThatAHerdProlongsLinksToARestartedNeighbor(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		const tailCount = 16
		draining := startRelay(t, "draining", withDrainTimeout(2*time.Second))
		clients := make([]*testClient, relay.HerdStepCount+tailCount)
		for index := range clients {
			clients[index] = connectClient(t, draining.GetClientAddress())
		}
		require.NoError(t, <-checkNameOutlastsNeighborRestart(t, draining, true, func(*testing.T) <-chan error {
			for index, c := range clients {
				time.AfterFunc(time.Duration(max(1, index-relay.HerdStepCount))*time.Second, c.Close)
			}
			return draining.startDrain()
		}))
	})
}
