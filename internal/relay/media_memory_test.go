package relay_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/testsupport"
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

// fillAdmission makes r refuse new subscriptions.
func (r *testRelay) fillAdmission() {
	require.NoError(r.t, connectClient(r.t, r.GetClientAddress()).Publish(produceOneFrame(1), "other/x"))
	r.observeAll().waitForEvents("other/x", active)
	r.subscribeUntilRefused(connectClient(r.t, r.GetClientAddress()))
}

// subscribeUntilRefused makes c subscribe to tracks of "other/x" until r has no memory for another.
func (r *testRelay) subscribeUntilRefused(c *testClient) {
	for index := 0; r.getStatus().Counters.RefusedSubscriptions["memory"] == 0; index++ {
		c.subscribeTrack("other/x", fmt.Sprint(index))
		time.Sleep(20 * time.Millisecond)
	}
}

func TestOneTenantsSubscriptionsLeaveCapacityForAnothers(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		keyPath, getURL := createTokenKey(t)
		r := startRelay(t, "a", withSmallCache, func(options *relay.Options) { options.Settings.TokenKeys = []string{keyPath} })
		require.NoError(t, connectClient(t, r.GetClientAddress()).Publish(produceOneFrame(1), "other/x", "small/x"))
		r.observeAll().waitForActiveCount(2)
		connectTenant := func(prefix string) *testClient {
			return connectClient(t, getURL(r, auth.NewGrant("", nil, []string{prefix})))
		}
		r.subscribeUntilRefused(connectTenant("other"))

		first := connectTenant("small").subscribeTrack("small/x", "video")
		time.Sleep(time.Second)
		var violation error
		if len(first.getFrames()) == 0 {
			violation = first.waitForEnd()
			require.Equal(t, describeReset(transport.CodeOverloaded), describeError(violation))
		}
		testsupport.ExpectFailure(t, violation)
	})
}

func TestEstablishedSubscriptionIsReroutedThroughAFullRelay(t *testing.T) {
	runVirtualCases(t, map[string]bool{"origin": true, "transit relay": false}, func(t *testing.T, isOriginFull bool) {
		origin, first, edge := startRelay(t, "origin", withSmallCache), startRelay(t, "first"), startRelay(t, "edge")
		second := startRelay(t, "second", withSmallCache)
		linkPath(t, origin, first, edge)
		origin.publishNames("live", "established/x")
		edge.observeAll().waitForActiveCount(1)
		established := edge.subscribeVideo("established/x")
		established.waitForFrames("live")
		map[bool]*testRelay{true: origin, false: second}[isOriginFull].fillAdmission()

		linkPath(t, origin, second, edge)
		first.killRelay()
		time.Sleep(5 * time.Second)
		established.waitForFrames("live")
		require.Equal(t, describeReset(transport.CodeOverloaded), describeError(connectClient(t, edge.GetClientAddress()).subscribeTrack("established/x", "new").waitForEnd()))
	})
}

func TestLargeFramesWaitForMemoryAndSpareAnotherTenant(t *testing.T) {
	runVirtualCases(t, map[string]bool{"from a peer": false, "from a publisher": true}, func(t *testing.T, isPublisherAtEdge bool) {
		const trackCount, frameBytes = 8, 7 << 20
		origin, edge := startRelay(t, "origin"), startRelay(t, "edge", withLimits(func(limits *config.Limits) { limits.MaxCacheMiB = 192 }))
		linkPath(t, origin, edge)
		origin.publishNames("live", "established/x")
		isDue, publisher := make(chan struct{}), connectClient(t, map[bool]*testRelay{false: origin, true: edge}[isPublisherAtEdge].GetClientAddress())
		require.NoError(t, publisher.Publish(func(ctx context.Context, track *moqclient.TrackWriter) error {
			if err := track.WriteFrame(nil); err != nil {
				return err
			}
			<-isDue
			return produceOneFrame(frameBytes)(ctx, track)
		}, "large/x"))
		edge.observeAll().waitForActiveCount(2)
		established, c := edge.subscribeVideo("established/x"), connectClient(t, edge.GetClientAddress())
		var receivers []*receiver
		for index := range trackCount {
			receivers = append(receivers, c.subscribeTrack("large/x", fmt.Sprint(index)))
			waitUntilEqual(t, 1, func() int { return len(receivers[index].getFrames()) })
		}

		close(isDue)
		for _, r := range receivers {
			waitUntilEqual(t, 2, func() int { return len(r.getFrames()) })
		}
		require.NotZero(t, edge.getStatus().Counters.RefusedSubscriptions["memory"])
		require.NotContains(t, edge.log.String(), "established/x")
		established.waitForFrames("live")
	})
}

func TestEvictedFramesThatViewersDoNotReadCloseOnlyTheSessionsBeyondTheLimit(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a", withSmallCache)
		require.NoError(t, connectClient(t, r.GetClientAddress()).Publish(produceOneFrame(7<<20), "x"))
		r.observeAll().waitForActiveCount(1)
		subscribeWithoutReading := func(firstID, count int) *recordClient {
			c := connectRecordClient(t, r.GetClientAddress())
			for id := firstID; id < firstID+count && c.Context().Err() == nil; id++ {
				query := makeQuery(id, "x", fmt.Sprint(id))
				query.Subscription = media.SubscriptionID(id)
				c.sendMessage(query)
				time.Sleep(300 * time.Millisecond)
			}
			return c
		}
		first := subscribeWithoutReading(1, 8)
		require.NoError(t, first.Context().Err(), "its further frames wait in the cache")
		second := subscribeWithoutReading(100, 3)
		waitForClose(t, first.Context(), transport.CodeLimitExceeded)
		require.NoError(t, second.Context().Err())
	})
}

func TestCredentialNamesALimitedNumberOfUnknownLogsPerTrack(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a")
		c := connectRecordClient(t, r.GetClientAddress())
		for id := 1; id <= 64; id++ {
			c.sendMessage(makeRequest(id, "x", "video"))
			c.sendMessage(media.Cancel{Subscription: media.SubscriptionID(id)})
		}
		require.Equal(t, media.Reset{Subscription: 65, Code: uint64(transport.CodeLimitExceeded)}, c.exchangeMessage(makeRequest(65, "x", "video")))
		connectRecordClient(t, r.GetClientAddress()).sendMessage(makeRequest(66, "x", "video"))
		time.Sleep(7 * time.Second)
		c.sendMessage(makeRequest(67, "x", "video"))
		waitUntilEqual(t, 2, func() int { return r.getStatus().Counts.Subscriptions })
	})
}

func TestOffersOfOnePublisherStayWithinTheLimits(t *testing.T) {
	type testCase struct {
		maxCacheMiB, rangeCount, maxLogCount int
		reason                               string
	}
	cases := map[string]testCase{"many ranges": {1, media.MaxRanges, 32, "memory"}, "many logs": {64, 1, 1100, "duplicate_limit"}}
	runVirtualCases(t, cases, func(t *testing.T, c testCase) {
		r := startRelay(t, "a", withLimits(func(limits *config.Limits) { limits.MaxCacheMiB = c.maxCacheMiB }))
		publisher, offer := connectRecordClient(t, r.GetClientAddress()), media.Offer{Track: media.Track{Broadcast: "x", Name: "video"}}
		offer.Log.Publications, offer.Log.HasEnded = []media.Publication{{ID: 1, Origin: r.getStatus().ID}}, true
		for group := range uint64(c.rangeCount) {
			offer.Ranges.Add(media.Range{Start: media.Position{Group: group}, End: media.Position{Group: group, Index: 1}})
		}
		for offer.Log.ID = 1; r.getStatus().Counters.RefusedSubscriptions[c.reason] == 0; offer.Log.ID++ {
			require.Less(t, int(offer.Log.ID), c.maxLogCount)
			publisher.sendMessage(offer)
			time.Sleep(5 * time.Millisecond)
		}
	})
}
