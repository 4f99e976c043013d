package relay_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
)

func TestOneWayCutDoesNotHideAnEnd(t *testing.T) {
	runVirtualCases(t, versionMixes, func(t *testing.T, mix versionMix) {
		relays := mix.startRelays(t, "a", "b", "c")
		a, b, c := relays[0], relays[1], relays[2]
		linkPath(t, a, b, c)
		observers := []*observer{a.observeAll(), b.observeAll(), c.observeAll()}
		publisher := a.publishNames("origin", "x")
		observers[2].waitForEvents("x", active)

		a.setCut(b, true)
		publisher.Unpublish("x")
		for _, observer := range observers {
			observer.waitForEvents("x", active, ended)
		}
		a.setCut(b, false)
		require.NoError(t, publisher.Publish(nil, "later"))
		for _, observer := range observers {
			observer.waitForEvents("later", active)
			assert.Equal(t, []string{active, ended}, observer.getEvents("x"))
		}
	})
}

func TestEndInFullMeshClosesNoSession(t *testing.T) {
	runVirtualCases(t, versionMixes, func(t *testing.T, mix versionMix) {
		relays := mix.startRelays(t, "a", "b", "c")
		linkPath(t, relays[0], relays[1], relays[2], relays[0])
		publisher := relays[0].publishNames("origin", "x", "y")
		var observers []*observer
		for _, r := range relays {
			observers = append(observers, r.observeAll())
			observers[len(observers)-1].waitForActiveCount(2)
		}
		publisher.Unpublish("x")
		require.NoError(t, publisher.Publish(nil, "later"))
		for index, observer := range observers {
			observer.waitForEvents("later", active)
			observer.waitForEvents("x", active, ended)
			assert.Equal(t, []string{active}, observer.getEvents("y"))
			assert.Equal(t, 1, relays[index].countLinks(relays[(index+1)%3].settings.Name))
		}
	})
}

func TestReconnectingPublisherIsNotBlockedByItsOldSession(t *testing.T) {
	runVirtualCases(t, versionMixes, func(t *testing.T, mix versionMix) {
		relays := mix.startRelays(t, "a", "b")
		a, b := relays[0], relays[1]
		linkPath(t, a, b)
		observer := b.observeAll()
		previous := a.publishNames("previous", "x", "only-previous")
		observer.waitForActiveCount(2)
		b.subscribeVideo("x").waitForFrames("previous")

		require.NoError(t, previous.socket.Close())
		a.publishNames("current", "x")
		observer.waitForEvents("x", active, ended, active)
		receiver := b.subscribeVideo("x")
		observer.waitForEvents("only-previous", active, ended) // The old session has timed out.
		receiver.waitForFrames("current")
		assert.Equal(t, []string{active, ended, active}, observer.getEvents("x"))
	})
}

func TestSecondPublisherSurvivesDepartureOfFirst(t *testing.T) {
	runSubtests(t, map[string]bool{"clean": false, "silent": true}, func(t *testing.T, isSilent bool) {
		runVirtualCases(t, versionMixes, func(t *testing.T, mix versionMix) {
			relays := mix.startRelays(t, "a", "b")
			a, b := relays[0], relays[1]
			linkPath(t, a, b)
			observerA, observerB := a.observeAll(), b.observeAll()
			first := a.publishNames("first", "x", "only-first")
			observerB.waitForActiveCount(2)
			b.publishNames("second", "x")
			observerA.waitForEvents("x", active, ended, active)

			if isSilent {
				require.NoError(t, first.socket.Close())
			} else {
				first.Close()
			}
			observerB.waitForEvents("only-first", active, ended)
			a.subscribeVideo("x").waitForFrames("second")
			for _, observer := range []*observer{observerA, observerB} {
				assert.Equal(t, []string{active, ended, active}, observer.getEvents("x"))
			}
		})
	})
}

func TestStandbyPublisherTakesOver(t *testing.T) {
	runVirtualCases(t, versionMixes, func(t *testing.T, mix versionMix) {
		relays := mix.startRelays(t, "a", "b")
		a, b := relays[0], relays[1]
		linkPath(t, a, b)
		observer := a.observeAll()
		b.publishNames("standby", "x")
		observer.waitForEvents("x", active)
		newer := a.publishNames("newer", "x")
		observer.waitForEvents("x", active, ended, active)
		waitUntil(t, "b has a standby", func() bool { return len(b.getRoute("x").StandbyPublicationIDs) == 1 })

		newer.Close()
		observer.waitForEvents("x", active, ended, active, ended, active)
		a.subscribeVideo("x").waitForFrames("standby")
	})
}

// The last relay is within the hop limit of the older publisher only.
func TestTakeoverBeyondTheHopLimitKeepsTheOlderFramesFlowing(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		relays := versionMixes["alternating"].startRelays(t, generateNames("relay", chain.MaxHops+2)...)
		linkPath(t, relays...)
		edge, transit := relays[len(relays)-1], relays[len(relays)-2]
		edgeObserver, transitObserver := edge.observeAll(), transit.observeAll()
		relays[1].publishNames("older", "x")
		edgeObserver.waitForEvents("x", active)
		transitObserver.waitForEvents("x", active)
		earlyReceiver := edge.subscribeVideo("x")
		earlyReceiver.waitForFrames("older")

		relays[0].publishNames("newer", "x")
		transitObserver.waitForEvents("x", active, ended, active)
		transit.subscribeVideo("x").waitForFrames("newer")
		connectClient(t, edge.GetClientAddress()).subscribeTrack("x", "audio").waitForFrames("older")
		for range 20 { // More frames than a teardown lets through.
			earlyReceiver.waitForFrames("older")
		}
		assert.Equal(t, []string{active}, edgeObserver.getEvents("x"))
	})
}

func TestSubscriptionsDoNotCirculateWithoutOrigin(t *testing.T) {
	runVirtualCases(t, versionMixes, func(t *testing.T, mix versionMix) {
		relays := mix.startRelays(t, "o", "a", "b", "c")
		origin, triangle := relays[0], relays[1:]
		linkPath(t, triangle[0], triangle[1], triangle[2], triangle[0])
		origin.publishNames("origin", "x")
		var observers []*observer
		for _, r := range triangle {
			linkPath(t, r, origin)
			observers = append(observers, r.observeAll())
			observers[len(observers)-1].waitForEvents("x", active)
		}
		setCuts := func(isCut bool) {
			for _, r := range triangle {
				r.setCut(origin, isCut)
				origin.setCut(r, isCut)
			}
		}

		setCuts(true)
		var receivers []*receiver
		for _, r := range triangle {
			receivers = append(receivers, r.subscribeVideo("x"))
		}
		for index, r := range triangle {
			observers[index].waitForEvents("x", active, ended)
			assert.Error(t, receivers[index].waitForEnd())
			waitUntilEqual(t, 0, func() int { return r.getStatus().Counts.Subscriptions })
		}
		setCuts(false)
		for index, r := range triangle {
			observers[index].waitForEvents("x", active, ended, active)
			r.subscribeVideo("x").waitForFrames("origin")
			assert.Equal(t, admin.PeerUp, r.getPeer(triangle[(index+1)%3].settings.Name).State)
		}
	})
}
