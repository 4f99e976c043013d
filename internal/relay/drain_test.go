package relay_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/qmux"
)

func withDrainTimeout(timeout time.Duration) func(*relay.Options) {
	return func(options *relay.Options) { options.Settings.DrainTimeout = config.Duration(timeout) }
}

// startTriangle returns three linked relays, of which the first waits up to a minute for its clients in a drain.
func startTriangle(t *testing.T) (draining, fallback, remote *testRelay) {
	draining, fallback, remote = startRelay(t, "draining", withDrainTimeout(time.Minute)), startRelay(t, "fallback"), startRelay(t, "remote")
	linkPath(t, draining, fallback, remote, draining)
	return draining, fallback, remote
}

// dialMesh connects a client of the Go package to the first relay, with the others as fallbacks.
func dialMesh(t *testing.T, first *testRelay, others ...*testRelay) *client.Client {
	options := client.Options{TLS: unverifiedTLS}
	for _, other := range others {
		options.FallbackAddresses = append(options.FallbackAddresses, other.GetClientAddress())
	}
	mesh, err := client.Dial(t.Context(), first.GetClientAddress(), options)
	require.NoError(t, err)
	t.Cleanup(mesh.Close)
	return mesh
}

// produceNumbers writes consecutive numbers, in groups of 10.
func produceNumbers(ctx context.Context, track client.TrackWriter) error {
	for number, ticks := uint64(0), time.Tick(10*time.Millisecond); ctx.Err() == nil; number++ {
		if err := track.WriteFrame(binary.BigEndian.AppendUint64(nil, number)); err != nil {
			return err
		}
		if <-ticks; number%10 == 9 {
			track.FinishGroup()
		}
	}
	return ctx.Err()
}

// viewer records the events and the frames of the broadcast "x".
type viewer struct {
	mutex          sync.Mutex
	events         []bool
	numbers        []uint64
	publicationIDs []uint64
}

func startViewer(t *testing.T, mesh *client.Client) *viewer {
	v := &viewer{}
	go func() {
		_ = mesh.Watch(t.Context(), "", func(events []client.Event) {
			v.mutex.Lock()
			defer v.mutex.Unlock()
			for _, event := range events {
				v.events = append(v.events, event.IsActive)
			}
		})
	}()
	go func() {
		_ = mesh.Subscribe(t.Context(), "x", "video", func(frame client.Frame) {
			v.mutex.Lock()
			defer v.mutex.Unlock()
			v.numbers = append(v.numbers, binary.BigEndian.Uint64(frame.Payload))
			v.publicationIDs = slices.Compact(append(v.publicationIDs, frame.PublicationID))
		})
	}()
	v.waitForMoreFrames(t)
	waitUntilEqual(t, []bool{true}, v.getEvents)
	return v
}

func (v *viewer) getEvents() []bool {
	return readLocked(&v.mutex, func() []bool { return slices.Clone(v.events) })
}

func (v *viewer) getSortedNumbers() []uint64 {
	return readLocked(&v.mutex, func() []uint64 { return slices.Sorted(slices.Values(v.numbers)) })
}

func (v *viewer) waitForMoreFrames(t *testing.T) {
	initialCount := len(v.getSortedNumbers())
	waitUntil(t, "frames arrive", func() bool { return len(v.getSortedNumbers()) >= initialCount+20 })
}

func TestDrainMovesAViewerWithoutARestartOrALostFrame(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		draining, fallback, remote := startTriangle(t)
		require.NoError(t, dialMesh(t, remote).Publish(produceNumbers, "x"))
		v := startViewer(t, dialMesh(t, draining, fallback))

		require.NoError(t, draining.Drain())
		assert.Equal(t, 1, fallback.getStatus().Counts.ClientSessions, "the viewer has moved before the relay closed")
		v.waitForMoreFrames(t)
		assert.Equal(t, []bool{true}, v.getEvents())
		waitUntil(t, "each number has arrived once", func() bool {
			numbers := v.getSortedNumbers()
			return numbers[len(numbers)-1]-numbers[0] == uint64(len(numbers)-1) && len(slices.Compact(slices.Clone(numbers))) == len(numbers)
		})
	})
}

func TestDrainMovesAPublisherWithoutARestart(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		draining, fallback, remote := startTriangle(t)
		require.NoError(t, dialMesh(t, draining, fallback).Publish(produceNumbers, "x"))
		v := startViewer(t, dialMesh(t, remote))

		drainResult := make(chan error, 1)
		go func() { drainResult <- draining.Drain() }()
		for len(drainResult) == 0 {
			require.Equal(t, 1, remote.getStatus().Counts.AnnouncedBroadcasts)
			time.Sleep(time.Millisecond)
		}
		require.NoError(t, <-drainResult)
		v.waitForMoreFrames(t)
		assert.Equal(t, []bool{true}, v.getEvents())
		assert.Len(t, readLocked(&v.mutex, func() []uint64 { return v.publicationIDs }), 1)
		assert.Equal(t, "fallback", remote.getRoute("x").Selected.Peer)
	})
}

// A client that ignores GOAWAY, or has no other relay, reconnects when its session closes.
func TestDrainLeavesABroadcastForItsPublisherToTakeOver(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		const timeout = 2 * time.Second
		draining, remote := startRelay(t, "draining", withDrainTimeout(timeout)), startRelay(t, "remote")
		linkPath(t, draining, remote)
		publisher, subscriber := draining.publishNames("local", "x"), connectClient(t, draining.GetClientAddress())
		observer := remote.observeAll()
		observer.waitForEvents("x", active)

		startTime, drainResult := time.Now(), make(chan error, 1)
		go func() { drainResult <- draining.Drain() }()
		for _, c := range []*testClient{publisher, subscriber} {
			select {
			case <-c.GetGoaway():
			case <-c.Context().Done():
				require.Fail(t, "the session closed without GOAWAY")
			}
		}
		assert.Equal(t, admin.StateDraining, draining.getStatus().State)
		require.ErrorContains(t, draining.SetCordoned(false), "cannot be undone")
		for _, c := range []*testClient{publisher, subscriber} {
			waitForClose(t, c.Context(), transport.CodeClosed)
			assert.Contains(t, fmt.Sprint(context.Cause(c.Context())), "shutting down")
		}
		assert.GreaterOrEqual(t, time.Since(startTime), timeout)
		require.NoError(t, <-drainResult)
		assert.Equal(t, 1, remote.getStatus().Counts.AnnouncedBroadcasts)
		remote.publishNames("local", "x")
		observer.waitForEvents("x", active, ended, active)
	})
}

func TestBroadcastsOfAShortDrainEndWithoutTheirPublisher(t *testing.T) {
	for timeout, reason := range map[time.Duration]string{0: "relay is draining", config.DefaultDrainTimeout: "shutting down"} {
		virtualnet.RunTest(t, func(t *testing.T) {
			draining, remote := startRelay(t, "draining", withDrainTimeout(timeout)), startRelay(t, "remote")
			linkPath(t, draining, remote)
			publisher, observer := draining.publishNames("local", "x"), remote.observeAll()
			observer.waitForEvents("x", active)
			startTime := time.Now()
			require.NoError(t, draining.Drain())
			assert.Less(t, time.Since(startTime), 5*time.Second)
			if timeout > 0 { // The publisher was connected until now.
				assert.Equal(t, []string{active}, observer.getEvents("x"))
				startTime = time.Now()
			}
			observer.waitForEvents("x", active, ended)
			assert.Less(t, time.Since(startTime), 5*time.Second)
			waitForClose(t, publisher.Context(), transport.CodeClosed)
			assert.Contains(t, fmt.Sprint(context.Cause(publisher.Context())), reason)
		})
	}
}

func TestDrainGivesManySubscribersMoreTimeThanItsTimeout(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		draining := startRelay(t, "draining", withDrainTimeout(time.Millisecond))
		const clientCount = 200
		for range clientCount {
			dialMesh(t, draining)
		}
		waitUntilEqual(t, clientCount, func() int { return draining.getStatus().Counts.ClientSessions })
		startTime := time.Now()
		require.NoError(t, draining.Drain())
		assert.GreaterOrEqual(t, time.Since(startTime), time.Second)
	})
}

func TestDrainFollowsAReloadedTimeout(t *testing.T) {
	type testCase struct{ initial, reloaded, expected time.Duration }
	runVirtualCases(t, map[string]testCase{
		"shorter":                 {time.Minute, time.Second, time.Second},
		"longer":                  {2 * time.Second, 3 * time.Second, 3 * time.Second},
		"longer than the default": {time.Second, time.Minute, time.Minute},
	}, func(t *testing.T, testCase testCase) {
		draining := startRelay(t, "draining", withDrainTimeout(testCase.initial))
		draining.publishNames("local", "x")
		waitUntilEqual(t, 1, func() int { return draining.getStatus().Counts.AnnouncedBroadcasts })
		startTime, drainResult := time.Now(), make(chan error, 1)
		go func() { drainResult <- draining.Drain() }()
		draining.waitForState(admin.StateDraining)
		settings := draining.settings
		settings.DrainTimeout = config.Duration(testCase.reloaded)
		_, err := draining.ReloadFrom(func() (config.Settings, error) { return settings, nil })
		require.NoError(t, err)
		require.NoError(t, <-drainResult)
		assert.GreaterOrEqual(t, time.Since(startTime), testCase.expected)
		assert.Less(t, time.Since(startTime), testCase.expected+3500*time.Millisecond)
	})
}

// A blocked log delays the exit by 200 ms more. Load on the host only adds to the duration, so the shortest attempt counts.
func TestLongestDefaultDrainLeavesTimeForTheExit(t *testing.T) {
	const clientCount, maxDuration = 920, 4850 * time.Millisecond
	duration := maxDuration
	for attempt := 0; attempt < 5 && duration >= maxDuration; attempt++ {
		draining := startRelay(t, "draining", withDrainTimeout(config.DefaultDrainTimeout))
		for range clientCount { // These clients answer neither GOAWAY nor the close.
			waitUntil(t, "the relay accepts a session", func() bool {
				connection, _, err := websocket.Dial(t.Context(), "ws://"+draining.GetClientAddress(), &websocket.DialOptions{Subprotocols: qmux.Subprotocols}) //nolint:bodyclose // The library closes it.
				if err == nil {
					t.Cleanup(func() { _ = connection.CloseNow() })
				}
				return err == nil
			})
		}
		startTime := time.Now()
		require.NoError(t, draining.Drain())
		duration = time.Since(startTime)
	}
	assert.Less(t, duration, maxDuration)
}
