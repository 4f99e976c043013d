//go:build interop

package moqrelay

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/clientcli"
	"github.com/relaymesh/relaymesh/internal/moqclient"
)

func (m *mesh) dialClient(relayName string) *client.Client {
	return m.dialClientAddress(m.relays[relayName].clientAddress)
}

func (m *mesh) dialClientAddress(address string) *client.Client {
	dialed, err := client.Dial(m.t.Context(), address, client.Options{TLS: &tls.Config{InsecureSkipVerify: true}})
	require.NoError(m.t, err)
	m.t.Cleanup(func() { _ = dialed.Shutdown(context.Background()) })
	return dialed
}

// countGroupsLostAtCut cuts a link while a viewer at c follows a track of p.
func (m *mesh) countGroupsLostAtCut(p publisher, linkName string) int {
	return m.countGroupsLostAtCutWithHandler(p, linkName, func() { m.t.Error("a loss was reported") }, func() {})
}

// countGroupsLostAtCutWithHandler gives the viewer onLoss, and calls afterCut just after the cut.
func (m *mesh) countGroupsLostAtCutWithHandler(p publisher, linkName string, onLoss, afterCut func()) int {
	t := m.t
	observers := m.startObservers("c")
	observers.requireEvent(1, p.publishNames("x"), startLimit, "x")
	var mutex sync.Mutex
	var groups []uint64
	_, err := observers.list[0].session.Subscribe("x", "video", moqclient.Handler{OnLoss: onLoss, OnFrame: func(frame moqclient.Frame) {
		mutex.Lock()
		defer mutex.Unlock()
		groups = append(groups, frame.Group)
	}})
	require.NoError(t, err)
	time.Sleep(startLimit)

	m.links[linkName].isCut.Store(true)
	afterCut()
	time.Sleep(quietDuration)
	mutex.Lock()
	defer mutex.Unlock()
	require.NotEmpty(t, groups)
	return int(slices.Max(groups)-slices.Min(groups)) + 1 - len(groups)
}

func TestFailoverBesideAnExternalRelayLosesNoGroupOfTheGoPackage(t *testing.T) {
	t.Parallel()
	m := startMesh(t, meshOptions{oneWayDelay: 75 * time.Millisecond}, "O-P-b-c", "O-Q-v-w-c")
	require.Zero(t, m.countGroupsLostAtCut(m.openPublisher("O"), "P-O"))
}

func TestFailoverBehindAnExternalRelayLosesNoGroup(t *testing.T) {
	t.Parallel()
	m := startMesh(t, meshOptions{oneWayDelay: 75 * time.Millisecond}, "a-B-c", "a-D-v-w-c")
	require.Zero(t, m.countGroupsLostAtCut(m.openPublisher("a"), "B-c"))
}

func TestChangeOfRouteWithinAnExternalRelayLosesNoGroup(t *testing.T) {
	t.Parallel()
	m := startMesh(t, lan, "a-B-c", "a-v-w-B")
	require.Zero(t, m.countGroupsLostAtCut(m.openPublisher("a"), "B-a"))
}

func TestFailoverToAnExternalRelayWithAnotherViewerLosesNoGroup(t *testing.T) {
	t.Parallel()
	m := startMesh(t, lan, "a-c", "a-B-c")
	require.Zero(t, m.countGroupsLostAtCutWithHandler(m.openPublisher("a"), "c-a", func() { t.Error("a loss was reported") }, func() {
		time.Sleep(700 * time.Millisecond)
		m.startObservers("B").subscribeTrack("x")()
	}))
}

var publisherPaths = map[string][]string{"transit": {"a-B-c"}, "foreign origin": {"B-c"}, "two external relays": {"a-B-D-c"}}

// transferLineBurst returns an error unless 10,000 lines arrive at c, the end of path, in order.
func transferLineBurst(t *testing.T, path string) error {
	m := startMesh(t, meshOptions{oneWayDelay: 40 * time.Millisecond}, path)
	var expected, actual []string
	for index := range 10_000 {
		expected = append(expected, strconv.Itoa(index))
	}
	source, result := m.dialClient(path[:1]), make(chan error, 1)
	go func() {
		flags := clientcli.PublishFlags{Names: []string{"x"}, Track: "data"}
		result <- flags.Publish(t.Context(), source, strings.NewReader(strings.Join(expected, "\n")))
	}()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	err := m.dialClient("c").Subscribe(ctx, "x", "data", func(frame client.Frame) {
		if actual = append(actual, string(frame.Payload)); len(actual) == len(expected) {
			cancel()
		}
	})
	if !slices.Equal(expected, actual) {
		return fmt.Errorf("%d lines have arrived, expected %d in order: %w", len(actual), len(expected), err)
	}
	return <-result
}

func TestBurstOfLinesBeforeTheEndArrives(t *testing.T) {
	runCases(t, publisherPaths, func(t *testing.T, paths []string) { require.NoError(t, transferLineBurst(t, paths[0])) })
}

func TestErrorOfAProducerFailsItsSubscription(t *testing.T) {
	runCases(t, publisherPaths, func(t *testing.T, paths []string) {
		m := startMesh(t, lan, paths...)
		var productionCount atomic.Int64
		require.NoError(t, m.dialClient(paths[0][:1]).Publish(func(_ context.Context, track client.TrackWriter) error {
			productionCount.Add(1)
			return errors.Join(track.WriteFrame([]byte("frame")), errors.New("the encoder has failed"))
		}, "x"))
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		defer cancel()
		require.Error(t, m.dialClient("c").Subscribe(ctx, "x", "video", func(client.Frame) {}))
		require.NoError(t, ctx.Err())
		require.EqualValues(t, 1, productionCount.Load())
	})
}

func TestProducerStopsAfterItsLastViewerBehindAnExternalRelay(t *testing.T) {
	t.Parallel()
	m := startMesh(t, lan, "a-B-c")
	observers, productions := m.startObservers("c"), make(chan context.Context, 1)
	startTime := time.Now()
	require.NoError(t, m.openPublisher("a").Publish(func(ctx context.Context, _ *moqclient.TrackWriter) error {
		productions <- ctx
		<-ctx.Done()
		return nil
	}, "x"))
	observers.requireEvent(1, startTime, startLimit, "x")
	subscription, err := observers.list[0].session.Subscribe("x", "video", moqclient.Handler{})
	require.NoError(t, err)
	time.Sleep(startLimit)
	require.Len(t, productions, 1)

	subscription.Close()
	time.Sleep(endLimit)
	require.Error(t, (<-productions).Err(), "the producer runs 5 s after its last viewer has left")
}

// followPreviousViewer subscribes pause after the only other viewer has left, and returns an error unless the frames are consecutive.
func followPreviousViewer(t *testing.T, pause time.Duration) error {
	m := startMesh(t, lan, "a-B-c")
	observers, startTime := m.startObservers("c"), time.Now()
	require.NoError(t, m.openPublisher("a").Publish(func(ctx context.Context, track *moqclient.TrackWriter) error {
		for number := uint64(0); ctx.Err() == nil; number++ {
			if number%5 == 0 {
				track.FinishGroup()
			}
			_ = track.WriteFrame(binary.BigEndian.AppendUint64(nil, number)) // It fails only if ctx is done.
			time.Sleep(50 * time.Millisecond)
		}
		return nil
	}, "x"))
	observers.requireEvent(1, startTime, startLimit, "x")
	receiveNumbers := func() (numbers []uint64) {
		ended := make(chan struct{})
		subscription, err := observers.list[0].session.Subscribe("x", "video", moqclient.Handler{
			OnFrame: func(frame moqclient.Frame) { numbers = append(numbers, binary.BigEndian.Uint64(frame.Payload)) },
			OnEnd:   func(error) { close(ended) },
		})
		require.NoError(t, err)
		time.Sleep(startLimit)
		subscription.Close()
		<-ended
		return numbers
	}
	receiveNumbers()
	time.Sleep(pause)
	numbers := receiveNumbers()
	require.NotEmpty(t, numbers)
	slices.Sort(numbers)
	for index, number := range numbers {
		if number != numbers[0]+uint64(index) {
			return fmt.Errorf("the frames are not consecutive: %v", numbers)
		}
	}
	return nil
}

func TestViewerThatFollowsAnotherBehindAnExternalRelayGetsConsecutiveFrames(t *testing.T) {
	for _, pause := range []time.Duration{1400 * time.Millisecond, 4 * time.Second} {
		t.Run(pause.String(), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, followPreviousViewer(t, pause))
		})
	}
}

func TestViewerAfterAStoppedProducerGetsNoCachedGroupOfAnExternalRelay(t *testing.T) {
	t.Parallel()
	require.NoError(t, followPreviousViewer(t, 18*time.Second))
}

func TestBurstOfLinesCrossesADistantExternalRelay(t *testing.T) {
	t.Parallel()
	require.NoError(t, transferLineBurst(t, "a-b-D-c"))
}
