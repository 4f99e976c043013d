//go:build interop

package moqrelay

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
)

// dialClientThroughLink returns a client whose own link can be cut.
func (m *mesh) dialClientThroughLink(relayName string) (*client.Client, *link) {
	address, err := net.ResolveUDPAddr("udp", m.relays[relayName].clientAddress)
	require.NoError(m.t, err)
	l := startLink(m.t, m.options)
	l.acceptorAddress.Store(address)
	return m.dialClientAddress(l.getAddress()), l
}

func TestViewerAtAnExternalRelayOutlastsAnOutageOfItsPublisher(t *testing.T) {
	t.Parallel()
	m := startMesh(t, lan, "O-c")
	source, uplink := m.dialClientThroughLink("O")
	require.NoError(t, source.Publish(func(_ context.Context, track client.TrackWriter) (err error) {
		for ticks := time.Tick(50 * time.Millisecond); err == nil; <-ticks {
			err = track.WriteFrame([]byte("frame"))
			track.FinishGroup()
		}
		return err
	}, "x"))
	var frameCount atomic.Int64
	viewer, result := m.dialClient("O"), make(chan error, 1)
	go func() {
		result <- viewer.Subscribe(t.Context(), "x", "video", func(client.Frame) { frameCount.Add(1) })
	}()
	for range 3 { // The reset precedes the end of the broadcast in about half of the outages.
		waitUntil(t, func(c *assert.CollectT) { assert.Positive(c, frameCount.Load()) })
		uplink.isCut.Store(true)
		time.Sleep(3 * time.Second)
		require.Empty(t, result)
		frameCount.Store(0)
		uplink.isCut.Store(false)
	}
	waitUntil(t, func(c *assert.CollectT) { assert.Positive(c, frameCount.Load()) })
}

func TestErrorOfAProducerFailsAViewerAtAnExternalRelay(t *testing.T) {
	runCases(t, map[string][]string{"transit": {"a-B"}, "foreign origin": {"B-c"}}, func(t *testing.T, paths []string) {
		runSubtests(t, map[string]int{"refusal": 0, "after a frame": 1}, func(t *testing.T, frameCount int) {
			m := startMesh(t, lan, paths...)
			var productionCount atomic.Int64
			require.NoError(t, m.dialClient(paths[0][:1]).Publish(func(_ context.Context, track client.TrackWriter) error {
				productionCount.Add(1)
				for range frameCount {
					assert.NoError(t, track.WriteFrame([]byte("frame")))
				}
				return errors.New("the encoder has failed")
			}, "x"))
			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			defer cancel()
			require.Error(t, m.dialClient("B").Subscribe(ctx, "x", "video", func(client.Frame) {}))
			require.NoError(t, ctx.Err())
			require.EqualValues(t, 1, productionCount.Load())
		})
	})
}

// subscribeToMissingTrack returns the result of a viewer at the end of path, whose first relay has the publisher.
func subscribeToMissingTrack(t *testing.T, path string) error {
	m := startMesh(t, lan, path)
	require.NoError(t, m.dialClient(path[:1]).Publish(nil, "x"))
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	err := m.dialClient(path[len(path)-1:]).Subscribe(ctx, "x", "video", func(client.Frame) {})
	require.Error(t, err)
	require.NoError(t, ctx.Err())
	return err
}

func TestMissingTrackIsReportedAtAnExternalRelay(t *testing.T) {
	t.Parallel()
	require.ErrorIs(t, subscribeToMissingTrack(t, "a-B"), client.ErrTrackNotFound)
}

func TestMissingTrackOfAPublisherAtAnExternalRelayIsReported(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"O-B", "O-c"} {
		assert.ErrorIs(t, subscribeToMissingTrack(t, path), client.ErrTrackNotFound, path)
	}
}

func TestRestOfAGroupThatAForeignPublisherWritesDuringAnOutageIsNotLostSilently(t *testing.T) {
	t.Parallel()
	require.NoError(t, cutPublisherWithinGroup(t, "O-c"))
}

func TestRestOfAGroupAfterAnOutageIsNotLostSilentlyBehindASecondExternalRelay(t *testing.T) {
	t.Parallel()
	require.NoError(t, cutPublisherWithinGroup(t, "O-a-B-c"))
}

// cutPublisherWithinGroup returns an error if a viewer at c lacks a frame of the publisher at O, and Subscribe returns nil.
func cutPublisherWithinGroup(t *testing.T, path string) (violation error) {
	m := startMesh(t, lan, path)
	source, uplink := m.dialClientThroughLink("O")
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	frames := make(chan struct{}, 16)
	var payloads []string
	waitForFrame := func() {
		select {
		case <-frames:
		case <-ctx.Done():
		}
	}
	require.NoError(t, source.Publish(func(_ context.Context, track client.TrackWriter) error {
		err := track.WriteFrame([]byte("before the outage"))
		waitForFrame()
		uplink.isCut.Store(true)
		time.AfterFunc(3*time.Second, func() { uplink.isCut.Store(false) })
		err = errors.Join(err, track.WriteFrame([]byte("during the outage")))
		track.FinishGroup()
		err = errors.Join(err, track.WriteFrame([]byte("next group")))
		waitForFrame()
		return err
	}, "x"))
	err := m.dialClient("c").Subscribe(ctx, "x", "video", func(frame client.Frame) {
		payloads = append(payloads, string(frame.Payload))
		frames <- struct{}{}
	})
	require.Contains(t, payloads, "next group")
	if err == nil && !slices.Contains(payloads, "during the outage") {
		violation = fmt.Errorf("the result is nil after the frames %q", payloads)
	}
	return violation
}
