//go:build linux

package faults_test

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// startEdgeWithOneLink returns the path whose cut isolates edge, but not hub.
func startEdgeWithOneLink(t *testing.T) (hub, edge *relayProcess, path *emulatedPath) {
	t.Helper()
	hub = startRelay(t, "hub")
	path = startPath(t, hub.peerAddress, netem.Properties{})
	edge = startRelay(t, "edge", "--peer", path.address)
	startRelay(t, "other", "--peer", hub.peerAddress)
	hub.waitForLinks(t, 2)
	return hub, edge, path
}

func TestClientLeavesARelayThatBecomesIsolated(t *testing.T) {
	for _, isCordoned := range []bool{false, true} {
		runInVirtualTime(t, func(t *testing.T) {
			hub, edge, path := startEdgeWithOneLink(t)
			recorder := recordWatch(t, dialClient(t, edge.clientAddress, hub.clientAddress), "")
			time.Sleep(time.Second)
			if isCordoned {
				require.NoError(t, edge.Signal(syscall.SIGUSR1))
			}
			path.setProperties(netem.Properties{IsCut: true})
			require.NoError(t, dialClient(t, hub.clientAddress).Publish(nil, "x"))
			recorder.waitForCounts(t, eventCounts{startCount: 1}, 20*time.Second)
		})
	}
}

func TestClientsThatLeaveAnIsolatedRelaySeeNoRestart(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		hub, edge, path := startEdgeWithOneLink(t)
		var recorders []*eventRecorder
		for _, name := range generateNames("x", 10) { // Each client asks for the relay's state at another time.
			require.NoError(t, dialClient(t, edge.clientAddress, hub.clientAddress).Publish(nil, name))
			recorders = append(recorders, recordWatch(t, dialClient(t, edge.clientAddress, hub.clientAddress), ""))
			time.Sleep(500 * time.Millisecond)
		}
		time.Sleep(3 * time.Second)
		path.setProperties(netem.Properties{IsCut: true})
		time.Sleep(30 * time.Second)
		for index, recorder := range recorders {
			require.Equal(t, eventCounts{startCount: 10}, recorder.getCounts(), "watcher %d", index)
		}
	})
}

// A table of 1,500 names also arrives on a stream of IDs. A watcher that also publishes can leave before its leases are stale.
func TestWatchThatLeavesAnIsolatedRelayKeepsRemoteAndLocalNames(t *testing.T) {
	const localCount = 4
	for _, remoteCount := range []int{1, 1500} {
		runVirtualSubtest(t, strconv.Itoa(remoteCount), func(t *testing.T) {
			hub, edge, path := startEdgeWithOneLink(t)
			require.NoError(t, dialClient(t, hub.clientAddress).Publish(nil, generateNames("remote", remoteCount)...))
			require.NoError(t, dialClient(t, edge.clientAddress).Publish(nil, "without-fallback"))
			var recorders []*eventRecorder
			for _, name := range generateNames("local", localCount) { // Each client asks for the relay's state at another time.
				publisher := dialClient(t, edge.clientAddress, hub.clientAddress)
				require.NoError(t, publisher.Publish(nil, name))
				recorders = append(recorders, recordWatch(t, publisher, ""), recordWatch(t, dialClient(t, edge.clientAddress, hub.clientAddress), ""))
				time.Sleep(1250 * time.Millisecond)
			}
			path.setProperties(netem.Properties{IsCut: true})
			for endCount := range 2 { // The name without a fallback ends with the overlap of the sessions.
				time.Sleep(12 * time.Second)
				for index, recorder := range recorders {
					require.Equal(t, eventCounts{remoteCount + localCount + 1, endCount}, recorder.getCounts(), "watcher %d", index)
				}
			}
		})
	}
}

// The Watch covers the subscribed name, or Subscribe has an announce stream of its own.
func TestWatchThatLeavesAnIsolatedRelayKeepsTheFramesOfAPublisherThatStays(t *testing.T) {
	for _, prefix := range []string{"", "remote"} {
		runVirtualSubtest(t, prefix, func(t *testing.T) {
			hub, edge, path := startEdgeWithOneLink(t)
			require.NoError(t, dialClient(t, hub.clientAddress).Publish(nil, "remote/a"))
			require.NoError(t, dialClient(t, edge.clientAddress).Publish(newPeriodicProducer([]byte("frame")), "local"))
			viewer := dialClient(t, edge.clientAddress, hub.clientAddress)
			recorder := recordWatch(t, viewer, prefix)
			time.Sleep(time.Second)
			var frameCount atomic.Int64
			go func() { _ = viewer.Subscribe(t.Context(), "local", "data", func(client.Frame) { frameCount.Add(1) }) }()
			time.Sleep(maxEndDelay)
			path.setProperties(netem.Properties{IsCut: true})
			for second := range 15 {
				previousCount := frameCount.Load()
				time.Sleep(time.Second)
				require.Greater(t, frameCount.Load(), previousCount, "second %d of the cut", second)
			}
			require.NoError(t, recorder.checkNoEnd())
		})
	}
}

// Subscribe has an announce stream of its own. The fallback announces the standby from the end of the winner's lease until the repair.
func TestSubscribeThatLeavesAnIsolatedRelayKeepsItsWinner(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		hub, edge, path := startEdgeWithOneLink(t)
		require.NoError(t, dialClient(t, hub.clientAddress).Publish(newPeriodicProducer([]byte("standby")), "x", "remote"))
		time.Sleep(time.Second)
		require.NoError(t, dialClient(t, edge.clientAddress).Publish(newPeriodicProducer([]byte("winner")), "x"))
		time.Sleep(time.Second)
		viewer := dialClient(t, edge.clientAddress, hub.clientAddress)
		recordWatch(t, viewer, "remote")
		var payloads sync.Map
		go func() {
			_ = viewer.Subscribe(t.Context(), "x", "data", func(frame client.Frame) { payloads.Store(string(frame.Payload), true) })
		}()
		time.Sleep(maxEndDelay)
		path.setProperties(netem.Properties{IsCut: true})
		time.Sleep(9 * time.Second)
		path.setProperties(netem.Properties{})
		time.Sleep(15 * time.Second)
		_, hasWinner := payloads.Load("winner")
		_, hasStandby := payloads.Load("standby")
		require.True(t, hasWinner)
		require.False(t, hasStandby)
	})
}

func TestRefusedClientReturnsToItsOnlyRelayAlthoughThatIsIsolated(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		peer := startRelay(t, "peer")
		relay := startRelay(t, "a", "--peer", peer.peerAddress, "--max-client-sessions", "2")
		relay.waitForLinks(t, 1)
		peer.stopProcess(t, syscall.SIGKILL)
		require.Eventually(t, func() bool {
			status, err := relay.getStatusSource().GetStatus(t.Context())
			return err == nil && status.State == admin.StateIsolated
		}, setupTimeout, pollInterval)
		recorder, other := recordWatch(t, dialClient(t, relay.clientAddress), ""), dialClient(t, relay.clientAddress)
		time.Sleep(time.Second)
		require.NoError(t, dialClient(t, relay.clientAddress).Publish(nil, "x"))
		time.Sleep(time.Second)
		require.Zero(t, recorder.getCounts())
		other.Close()
		recorder.waitForCounts(t, eventCounts{startCount: 1}, setupTimeout)
	})
}

func TestPublisherWhoseUplinkIsCutMovesWithinItsLease(t *testing.T) {
	for delay := time.Duration(0); delay < time.Second; delay += 250 * time.Millisecond {
		runVirtualSubtest(t, delay.String(), func(t *testing.T) {
			fallback := startRelay(t, "fallback")
			origin := startRelay(t, "origin", "--peer", fallback.peerAddress)
			fallback.waitForLinks(t, 1)
			path := startPath(t, origin.clientAddress, netem.Properties{})
			require.NoError(t, dialClient(t, path.address, fallback.clientAddress).Publish(nil, "x"))
			recorder := recordWatch(t, dialClient(t, fallback.clientAddress), "")
			recorder.waitForCounts(t, eventCounts{startCount: 1}, setupTimeout)
			time.Sleep(4*time.Second + delay)
			path.setDirection(0, netem.Properties{IsCut: true})
			time.Sleep(3 * maxEndDelay)
			require.Equal(t, eventCounts{startCount: 1}, recorder.getCounts())
		})
	}
}

// Another relay could serve the frames only under an announcement, which would start the name again after its end.
func TestShutdownJustAfterACrashOfTheOriginDeliversThroughAFallback(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fallback := startRelay(t, "fallback")
		origin := startRelay(t, "origin", "--peer", fallback.peerAddress)
		fallback.waitForLinks(t, 1)
		publisher := dialClient(t, origin.clientAddress, fallback.clientAddress)
		require.NoError(t, publisher.Publish(newPeriodicProducer([]byte("frame")), "x"))
		startSubscriptionWithFrame(t, dialClient(t, fallback.clientAddress), "x")
		origin.stopProcess(t, syscall.SIGKILL)
		time.Sleep(500 * time.Millisecond)
		violation := publisher.Shutdown(context.Background())
		require.True(t, violation == nil || errors.Is(violation, client.ErrDeliveryUnknown), "Shutdown returned %v", violation)
		testsupport.ExpectFailure(t, violation)
	})
}

// A new session needs four round trips, so the silent one must stay open meanwhile.
func TestShortCutEndsNoNameAtADistantWebTransportWatcher(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const watcherCount = 20
		relay, properties := startRelay(t, "a"), netem.Properties{Delay: 200 * time.Millisecond}
		require.NoError(t, dialClient(t, relay.clientAddress).Publish(nil, "x"))
		for index := range watcherCount {
			path := startPath(t, relay.clientAddress, properties)
			watcher := dialClient(t, "https://"+path.address)
			recorder := recordWatch(t, watcher, "")
			recorder.waitForCounts(t, eventCounts{startCount: 1}, setupTimeout)
			time.Sleep(time.Second + time.Duration(index)*time.Second/watcherCount)
			path.setProperties(netem.Properties{IsCut: true})
			time.Sleep(2 * time.Second)
			path.setProperties(properties)
			time.Sleep(maxEndDelay)
			require.Equal(t, eventCounts{startCount: 1}, recorder.getCounts(), "watcher %d", index)
			watcher.Close()
		}
	})
}
