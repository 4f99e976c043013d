package relay_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/relay"
)

// startSuccessor starts a relay with the settings and the peer address of one that has stopped.
func (r *testRelay) startSuccessor() *testRelay {
	waitUntil(r.t, "the sockets are closed, for which Drain waits only briefly", func() bool {
		return isAddressFree(r.GetPeerAddress()) && isAddressFree(r.GetClientAddress())
	})
	return startRelay(r.t, r.settings.Name, func(options *relay.Options) {
		options.Settings = r.settings
		options.Settings.PeerListen = r.GetPeerAddress()
	})
}

// The second session stands for a duplicate publisher, or for an abandoned session whose announcement arrives last.
func TestFirstSessionOfANameRemainsWhenTheSecondLeaves(t *testing.T) {
	runVirtualCases(t, map[string]func(*testClient){
		"clean": func(second *testClient) { second.Close() }, "silent": func(second *testClient) { _ = second.socket.Close() },
	}, func(t *testing.T, leave func(*testClient)) {
		relays := versionMixes["alternating"].startRelays(t, "a", "b")
		linkPath(t, relays...)
		observer := relays[1].observeAll()
		relays[0].publishNames("first", "x")
		observer.waitForEvents("x", active)
		second := relays[0].publishNames("second", "x")
		observer.waitForEvents("x", active, ended, active)

		leave(second)
		observer.waitForEvents("x", active, ended, active, ended, active)
		relays[1].subscribeVideo("x").waitForFrames("first")
	})
}

func TestDrainAndRestartOfTheOnlyTransitRelayCausesNoRestart(t *testing.T) {
	runVirtualCases(t, versionMixes, func(t *testing.T, mix versionMix) {
		relays := mix.startRelays(t, "origin", "transit", "edge")
		origin, transit, edge := relays[0], relays[1], relays[2]
		linkPath(t, relays...)
		observer := edge.observeAll()
		origin.publishNames("origin", "x")
		observer.waitForEvents("x", active)
		receiver := edge.subscribeVideo("x")
		receiver.waitForFrames("origin")

		require.NoError(t, transit.Drain())
		transit.startSuccessor()
		receiver.waitForFrames("origin")
		assert.Equal(t, []string{active}, observer.getEvents("x"))
	})
}

// A clean end shows that the restart has ended the broadcast, not the expiry of its lease.
func TestCrashedOriginThatRestartsEndsItsBroadcasts(t *testing.T) {
	runVirtualCases(t, versionMixes, func(t *testing.T, mix versionMix) {
		relays := mix.startRelays(t, "origin", "transit", "edge")
		linkPath(t, relays...)
		observer := relays[2].observeAll()
		relays[0].publishNames("origin", "x")
		observer.waitForEvents("x", active)

		relays[0].killRelay()
		relays[0].startSuccessor()
		observer.waitForEvents("x", active, ended)
		assert.EqualValues(t, 1, relays[2].getStatus().Counters.FaultEnds)
	})
}

// produceVideo writes 1.6 Mbit/s in groups of a second.
func produceVideo(ctx context.Context, track *moqclient.TrackWriter) error {
	for frameCount, ticks := 1, time.Tick(20*time.Millisecond); ctx.Err() == nil; frameCount++ {
		if err := track.WriteFrame(make([]byte, 4000)); err != nil {
			return err
		}
		if <-ticks; frameCount%50 == 0 {
			track.FinishGroup()
		}
	}
	return ctx.Err()
}

func TestMediaOnASlowLinkDoesNotDelayAnnouncements(t *testing.T) {
	runVirtualCases(t, map[string]versionMix{"v1": {"v1"}, "v2": {"v2"}}, func(t *testing.T, mix versionMix) {
		const startLimit = 3 * time.Second
		relays := mix.startRelays(t, "a", "b")
		a, b := relays[0], relays[1]
		a.socket.applyChange(func() { a.socket.delay = 20 * time.Millisecond })
		linkPath(t, a, b)
		observer, publisher, videoNames := b.observeAll(), connectClient(t, a.GetClientAddress()), generateNames("video/", 4)
		require.NoError(t, publisher.Publish(produceVideo, videoNames...))
		observer.waitForActiveCount(len(videoNames))
		for _, name := range videoNames {
			receiver := b.subscribeVideo(name)
			waitUntil(t, "video arrives", func() bool { return len(receiver.getFrames()) >= 25 })
		}

		a.socket.applyChange(func() { a.socket.bitsPerSecond = 1_000_000 })
		for _, name := range generateNames("churn/", 30) {
			require.NoError(t, publisher.Publish(nil, name))
			require.Eventually(t, func() bool { return len(observer.getEvents(name)) == 1 }, startLimit, 5*time.Millisecond, name)
			time.Sleep(100 * time.Millisecond)
			publisher.Unpublish(name)
		}
		observer.waitForActiveCount(len(videoNames))
		assert.Zero(t, b.getStatus().Counters.FaultEnds)
	})
}
