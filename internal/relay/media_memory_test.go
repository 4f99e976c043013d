package relay_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	"github.com/relaymesh/relaymesh/internal/wire/mediawire"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const smallCacheMiB = 4

var withSmallCache = withLimits(func(limits *config.Limits) { limits.MaxCacheMiB = smallCacheMiB })

func produceOneFrame(frameBytes int) moqclient.Producer {
	return func(ctx context.Context, track *moqclient.TrackWriter) error {
		err := track.WriteFrame(make([]byte, frameBytes))
		<-ctx.Done()
		return err
	}
}

// fillCache subscribes to trackCount tracks of name, and waits for the first frame of each.
func fillCache(t *testing.T, c *testClient, name string, trackCount int) {
	for index := range trackCount {
		receiver := c.subscribeTrack(name, fmt.Sprint(index))
		waitUntilEqual(t, 1, func() int { return len(receiver.getFrames()) })
	}
}

func TestEvictedCatalogIsFetchedAgain(t *testing.T) {
	runVirtualCases(t, map[string]bool{"records": true, "moq-lite-04": false}, func(t *testing.T, usesRecords bool) {
		origin, edge := startRelay(t, "origin", withSmallCache), startRelay(t, "edge", withSmallCache)
		linkPath(t, origin, edge)
		session, err := clientquic.Dial(t.Context(), origin.GetClientAddress(), clientquic.DialOptions{TLS: unverifiedTLS, OffersExtensions: usesRecords})
		require.NoError(t, err)
		publisher := moqclient.NewPublisher()
		defer moqclient.NewSession(session, moqclient.Options{Publisher: publisher}).Close()
		var producerCallCount atomic.Int32
		require.NoError(t, publisher.Publish(func(ctx context.Context, track *moqclient.TrackWriter) error {
			if track.GetTrackName() != "catalog" {
				return produceOneFrame(100_000)(ctx, track)
			}
			producerCallCount.Add(1)
			return produceOneFrame(200_000)(ctx, track)
		}, "x"))
		edge.observeAll().waitForEvents("x", active)
		waitForCatalog := func() *testClient {
			c := connectClient(t, edge.GetClientAddress())
			receiver := c.subscribeTrack("x", "catalog")
			waitUntilEqual(t, 1, func() int { return len(receiver.getFrames()) })
			return c
		}
		fillCache(t, waitForCatalog(), "x", 50) // Each loop has its own cache.
		waitForCatalog()
		waitUntilEqual(t, 1+50+1, func() uint64 { return origin.getStatus().Counters.Frames })
		require.EqualValues(t, 1, producerCallCount.Load())
	})
}

func TestOneTenantsTracksStayWithinTheMemoryLimitAndSpareAnothers(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a", withSmallCache)
		r.publishNames("live", "established/x")
		require.NoError(t, connectClient(t, r.GetClientAddress()).Publish(produceOneFrame(100_000), "other/x"))
		r.observeAll().waitForActiveCount(2)
		established := r.subscribeVideo("established/x")
		established.waitForFrames("live")
		c := connectClient(t, r.GetClientAddress())
		for index := range 400 {
			c.subscribeTrack("other/x", fmt.Sprint(index))
		}
		waitUntil(t, "each subscription is served or refused", func() bool {
			counters := r.getStatus().Counters
			return counters.RefusedSubscriptions["memory"] > 0 && counters.RefusedSubscriptions["memory"]+counters.ClientEgressBytes/100_000 >= 400
		})
		waitUntil(t, "the memory is within its limit", func() bool { return r.getStatus().Counts.MediaMemoryBytes <= smallCacheMiB<<20 })
		established.waitForFrames("live")
		frames := established.getFrames()
		waitUntil(t, "every group between the first and that frame has arrived", func() bool { // Groups can overtake each other.
			hasArrived := map[uint64]bool{}
			for _, frame := range established.getFrames() {
				hasArrived[frame.Group] = true
			}
			for group := frames[0].Group; group < frames[len(frames)-1].Group; group++ {
				if !hasArrived[group] {
					return false
				}
			}
			return true
		})
	})
}

func TestIncompleteFramesBeyondTheirShareCloseTheirSession(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a", withSmallCache)
		r.publishNames("live", "x")
		r.observeAll().waitForActiveCount(1)
		established, c := r.subscribeVideo("x"), connectRecordClient(t, r.GetClientAddress())
		data := append(v1.AppendVarint(mediawire.AppendStreamHeader(nil, 1), media.MaxObjectBytes), make([]byte, media.MaxObjectBytes/2)...)
		for sequence := range uint64(4) {
			stream := c.openGroup(sequence + 1)
			go func() { _, _ = stream.Write(data) }()
		}
		waitForClose(t, c.Context(), transport.CodeLimitExceeded)
		r.waitForLog("closed a session whose incomplete frames")
		established.waitForFrames("live")
	})
}
