//go:build linux

package faults_test

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestRefusedNamesDisplaceNoAcceptedOneInAMove(t *testing.T) {
	for name, testCase := range map[string]struct{ refusedCount, replacedCount int }{
		"only refused names follow":                    {400, 0},
		"accepted names that follow many refused ones": {5000, 50},
		"accepted names that follow refused ones":      {10, 5},
	} {
		runVirtualSubtest(t, name, func(t *testing.T) {
			fallback := startRelay(t, "fallback", "--max-session-broadcasts", "100")
			draining := startRelay(t, "draining", "--max-session-broadcasts", "100", "--peer", fallback.peerAddress)
			recorder, names := recordWatch(t, dialClient(t, fallback.clientAddress), ""), generateNames("live", 100+testCase.refusedCount)
			publisher := dialClient(t, draining.clientAddress, fallback.clientAddress)
			require.NoError(t, publisher.Publish(nil, names...))
			recorder.waitForCounts(t, eventCounts{100, 0}, setupTimeout)
			publisher.Unpublish(names[:testCase.replacedCount]...)
			require.NoError(t, publisher.Publish(nil, generateNames("later", testCase.replacedCount)...))
			expected := eventCounts{100 + testCase.replacedCount, testCase.replacedCount}
			recorder.waitForCounts(t, expected, setupTimeout)

			draining.stopProcess(t, syscall.SIGTERM)
			time.Sleep(2 * maxEndDelay)
			require.Equal(t, expected, recorder.getCounts())
		})
	}
}

func TestBlockedWatchHandlersDelayNoOtherWatch(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay := startRelay(t, "a")
		publisher, watcher := dialClient(t, relay.clientAddress), dialClient(t, relay.clientAddress)
		require.NoError(t, publisher.Publish(nil, append(generateNames("large/"+strings.Repeat("x", 1000), 6000), "live")...))
		recorder := recordWatch(t, watcher, "live")
		recorder.waitForCounts(t, eventCounts{1, 0}, setupTimeout)
		for range 3 {
			go func() { _ = watcher.Watch(t.Context(), "large", func([]client.Event) { <-t.Context().Done() }) }()
		}
		time.Sleep(2 * maxEndDelay)
		require.Equal(t, eventCounts{1, 0}, recorder.getCounts())
	})
}

func TestWatchCallsAtTheirLimitSurviveAMove(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const watchCount, nameCount = 20, 2000
		fallback := startRelay(t, "fallback", "--max-credential-watched-prefixes", fmt.Sprint(watchCount))
		draining := startRelay(t, "draining", "--peer", fallback.peerAddress)
		publisher, watcher := dialClient(t, fallback.clientAddress), dialClient(t, draining.clientAddress, fallback.clientAddress)
		require.NoError(t, publisher.Publish(nil, generateNames("live", nameCount)...))
		var recorders []*eventRecorder
		for index := range watchCount {
			recorders = append(recorders, recordWatch(t, watcher, "live"))
			recorders[index].waitForCounts(t, eventCounts{nameCount, 0}, setupTimeout)
		}
		draining.stopProcess(t, syscall.SIGTERM)
		time.Sleep(2 * maxEndDelay)
		require.NoError(t, publisher.Publish(nil, "live/later"))
		for _, recorder := range recorders {
			recorder.waitForCounts(t, eventCounts{nameCount + 1, 0}, maxStartDelay)
		}
	})
}

// shutDownAboveAnnounceRate returns the result of Shutdown after 8 s with 1,000 starts a second.
func shutDownAboveAnnounceRate(t *testing.T, maxAnnounceRate string) (result error) {
	runInVirtualTime(t, func(t *testing.T) {
		relay := startRelay(t, "a", "--max-session-broadcasts", "500", "--max-session-announce-rate", maxAnnounceRate)
		publisher, viewer, produce := dialClient(t, relay.clientAddress), dialClient(t, relay.clientAddress), newPeriodicProducer([]byte("frame"))
		require.NoError(t, publisher.Publish(produce, "live"))
		var frameCount atomic.Int64
		go func() { _ = viewer.Subscribe(t.Context(), "live", "data", func(client.Frame) { frameCount.Add(1) }) }()
		require.Eventually(t, func() bool { return frameCount.Load() > 0 }, setupTimeout, pollInterval)
		for round := range 80 {
			names := generateNames(fmt.Sprint(round), 100)
			require.NoError(t, publisher.Publish(produce, names...))
			time.Sleep(100 * time.Millisecond)
			publisher.Unpublish(names...)
		}
		result = publisher.Shutdown(t.Context())
	})
	return result
}

// The relay needs 30 s for the starts that are left at Shutdown.
func TestShutdownSucceedsAboveTheAnnounceRate(t *testing.T) {
	require.NoError(t, shutDownAboveAnnounceRate(t, "200"))
}

// The offer of the ended track waits behind about 1,000 starts.
func TestShutdownSucceedsAboveALowAnnounceRate(t *testing.T) {
	err := shutDownAboveAnnounceRate(t, "30")
	if err != nil {
		require.ErrorIs(t, err, client.ErrDeliveryUnknown)
	}
	testsupport.ExpectFailure(t, err)
}

// The table exceeds the 8 MiB that a stream holds unread, so the relay closes the session after 30 s.
func TestBlockedWatchHandlerRestartsNoNameOfItsClient(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay, names := startRelay(t, "a"), generateNames("large", 10_000)
		for index := range names {
			names[index] += strings.Repeat("x", 1000)
		}
		other, blocked := dialClient(t, relay.clientAddress), dialClient(t, relay.clientAddress)
		require.NoError(t, other.Publish(nil, names...))
		require.NoError(t, blocked.Publish(nil, "live"))
		recorder := recordWatch(t, other, "live")
		recorder.waitForCounts(t, eventCounts{1, 0}, setupTimeout)
		go func() { _ = blocked.Watch(t.Context(), "large", func([]client.Event) { <-t.Context().Done() }) }()
		time.Sleep(25 * time.Second)
		require.NoError(t, recorder.checkNoEnd())
		time.Sleep(20 * time.Second)
		testsupport.ExpectFailure(t, recorder.checkNoEnd())
	})
}

// Each viewer reads its own frame at the rate of its link. The cache has evicted those frames, and together they exceed the relay's limit for that.
func TestViewersThatReceiveEvictedFramesKeepTheirSessions(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const viewerCount, frameBytes = 8, 7 << 20
		relay := startRelay(t, "a", "--max-cache-mib", "4")
		require.NoError(t, dialClient(t, relay.clientAddress).Publish(func(ctx context.Context, track client.TrackWriter) error {
			err := track.WriteFrame(make([]byte, frameBytes))
			<-ctx.Done()
			return err
		}, "live"))
		recordWatch(t, dialClient(t, relay.clientAddress), "").waitForCounts(t, eventCounts{1, 0}, setupTimeout)
		var viewers []*moqclient.Session
		for index := range viewerCount {
			viewers = append(viewers, dialSession(t, startPath(t, relay.clientAddress, netem.Properties{MbitPerSecond: 2}).address, nil))
			_, err := viewers[index].Subscribe("live", fmt.Sprint(index), moqclient.Handler{OnFrame: func(moqclient.Frame) {}, OnEnd: func(error) {}})
			require.NoError(t, err)
			time.Sleep(300 * time.Millisecond)
		}
		time.Sleep(time.Second)
		var violation error
		for _, viewer := range viewers {
			violation = cmp.Or(violation, context.Cause(viewer.Context()))
		}
		if violation != nil {
			require.ErrorContains(t, violation, "max-cache-mib")
		}
		testsupport.ExpectFailure(t, violation)
	})
}
