package relay_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/transport"
)

func TestLinksNegotiateTheHighestCommonVersion(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		relays := versionMix{"v2", "v2", "v1", "v1", "v2"}.startRelays(t, "a", "b", "c", "d", "e")
		linkPath(t, relays...)
		var actual []string
		for index, next := range relays[1:] {
			actual = append(actual, relays[index].getPeer(next.settings.Name).Protocol)
		}
		assert.Equal(t, []string{"v2", "v1", "v1", "v1"}, actual)

		observer := relays[4].observeAll()
		publisher := relays[0].publishNames("origin", generateNames("live/", 5000)...)
		observer.waitForActiveCount(5000)
		relays[4].subscribeVideo("live/000000").waitForFrames("origin")
		publisher.Close()
		observer.waitForActiveCount(0)
	})
}

func TestSimultaneousDialsLeaveOneLink(t *testing.T) {
	runVirtualCases(t, versionMixes, checkMutualDials)
}

func checkMutualDials(t *testing.T, mix versionMix) {
	relays := mix.startRelays(t, "a", "b")
	if identity.DeriveRelayID("a") > identity.DeriveRelayID("b") {
		slices.Reverse(relays)
	}
	lower, higher := relays[0], relays[1]
	var observers []*observer
	for _, r := range relays {
		r.socket.applyChange(func() { r.socket.delay = 200 * time.Millisecond })
		r.publishNames("origin", generateNames(r.settings.Name+"/", 100)...)
		observers = append(observers, r.observeAll())
	}
	lower.dialPeers(higher)
	higher.dialPeers(lower)
	for index, r := range relays {
		observers[index].waitForActiveCount(200)
		waitUntil(t, "the relay is ready", func() bool { return r.getStatus().Ready })
	}
	assert.True(t, lower.getPeer(higher.settings.Name).Dialer)
	assert.False(t, higher.getPeer(lower.settings.Name).Dialer)
	assert.Equal(t, 1, lower.countLinks(higher.settings.Name))
	assert.LessOrEqual(t, higher.countLinks(lower.settings.Name), 2)
}

func TestFullMeshOfMutualDialsConverges(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		relays := versionMixes["alternating"].startRelays(t, "a", "b", "c", "d", "e", "f")
		for index, r := range relays {
			r.dialPeers(slices.Delete(slices.Clone(relays), index, index+1)...)
			r.publishNames("origin", r.settings.Name)
		}
		for _, r := range relays {
			for _, other := range relays {
				if r == other {
					continue
				}
				waitUntil(t, "the route is direct", func() bool {
					selected := r.getRoute(other.settings.Name).Selected
					return selected != nil && len(selected.Chain) == 1
				})
			}
		}
		for index, r := range relays {
			for _, other := range relays[:index] {
				assert.NotEqual(t, r.getPeer(other.settings.Name).Dialer, other.getPeer(r.settings.Name).Dialer)
			}
		}
	})
}

func TestEqualRelayIDsAreReported(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		dialer, acceptor := startRelay(t, "same"), startRelay(t, "same")
		dialer.dialPeers(acceptor)
		for _, r := range []*testRelay{dialer, acceptor} {
			r.waitForLog("give each relay a unique name")
			assert.Zero(t, r.countLinks("same"))
		}
		assert.Equal(t, admin.PeerConnecting, dialer.getPeer("").State)
		assert.Contains(t, dialer.getPeer("").LastError, "unique name")
	})
}

func TestRestartedPeerIsLinkedAgain(t *testing.T) {
	cases := map[string]func(t *testing.T){}
	for mixName, mix := range versionMixes {
		for _, isSurvivorDialing := range []bool{false, true} {
			cases[fmt.Sprintf("%s survivor dials %t", mixName, isSurvivorDialing)] = func(t *testing.T) {
				relays := mix.startRelays(t, "survivor", "restarted")
				survivor, killed := relays[0], relays[1]
				if !isSurvivorDialing {
					slices.Reverse(relays)
				}
				linkPath(t, relays...)
				observer := survivor.observeAll()
				survivor.publishNames("origin", "kept")
				killed.publishNames("origin", "lost")
				observer.waitForActiveCount(2)

				killed.killRelay()
				restarted := killed.startSuccessor()
				restarted.observeAll().waitForEvents("kept", active)
				observer.waitForEvents("lost", active, ended)
				assert.Equal(t, 2, survivor.countLinks("restarted"))
			}
		}
	}
	runVirtualCases(t, cases, func(t *testing.T, run func(*testing.T)) { run(t) })
}

// The cut lasts until the dialer has begun a parallel dial.
func TestLinkThatResumesIsNotReplaced(t *testing.T) {
	runVirtualCases(t, versionMixes, func(t *testing.T, mix versionMix) {
		relays := mix.startRelays(t, "a", "b")
		a, b := relays[0], relays[1]
		linkPath(t, a, b)
		observer := b.observeAll()
		a.publishNames("origin", "x")
		observer.waitForEvents("x", active)

		a.setCut(b, true)
		b.setCut(a, true)
		observer.waitForEvents("x", active, ended)
		// The lease at b runs during a stall of the process, and the link timeout does not.
		// TestOneWayCutSuspendsBothSidesBeforeTheBroadcastEnds in the package node checks their order.
		a.waitForPeerState("b", admin.PeerSuspended)
		a.waitForLog(`msg="peer link suspended" peer=b`)
		a.setCut(b, false)
		b.setCut(a, false)
		observer.waitForEvents("x", active, ended, active)
		b.subscribeVideo("x").waitForFrames("origin")
		assert.Equal(t, 1, a.countLinks("b"))
		assert.Equal(t, 1, b.countLinks("a"))
	})
}

func TestReadinessDoesNotWaitForeverForAbsentPeer(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		unanswered := listenOnNewHost(t)
		t.Cleanup(func() { _ = unanswered.Close() })
		origin := startRelay(t, "origin")
		origin.publishNames("origin", generateNames("live/", 2000)...)
		origin.observeAll().waitForActiveCount(2000)

		r := startRelay(t, "a", func(options *relay.Options) {
			options.Settings.Peers = []string{origin.GetPeerAddress(), unanswered.LocalAddr().String()}
		})
		assert.False(t, r.getStatus().Ready)
		waitUntil(t, "the relay is ready", func() bool { return r.getStatus().Ready })
		assert.Equal(t, 2000, r.getStatus().Counts.AnnouncedBroadcasts)
	})
}

func TestReloadChangesOnlyWhatDiffers(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		relays := versionMixes["v2"].startRelays(t, "hub", "kept", "removed")
		hub, kept, removed := relays[0], relays[1], relays[2]
		linkPath(t, hub, kept)
		linkPath(t, hub, removed)
		observer := hub.observeAll()
		kept.publishNames("origin", "kept")
		removed.publishNames("origin", "removed")
		observer.waitForActiveCount(2)

		invalid := hub.settings
		invalid.Peers, invalid.TokenKeys = nil, []string{t.TempDir() + "/absent.jwk"}
		require.ErrorContains(t, hub.Reload(invalid), "absent.jwk")

		keyPath, getURL := createTokenKey(t)
		hub.settings.Peers, hub.settings.TokenKeys = []string{kept.GetPeerAddress()}, []string{keyPath}
		require.NoError(t, hub.Reload(hub.settings))
		observer.waitForEvents("removed", active, ended)
		assert.Equal(t, []string{active}, observer.getEvents("kept"))
		assert.Equal(t, 1, hub.countLinks("kept"))
		assert.Zero(t, hub.getPeer("removed"))

		restricted := connectClient(t, getURL(hub, auth.NewGrant("", nil, []string{"other"})))
		assert.Equal(t, describeReset(transport.CodeUnauthorized), describeError(restricted.subscribeTrack("kept", "video").waitForEnd()))
	})
}

func TestDrainMovesSubscriptionsBeforeClosing(t *testing.T) {
	runVirtualCases(t, versionMixes, func(t *testing.T, mix versionMix) {
		relays := mix.startRelays(t, "a", "b", "d", "c", "e")
		a, b, d, c, e := relays[0], relays[1], relays[2], relays[3], relays[4]
		linkPath(t, a, b, d)
		linkPath(t, a, c, e)
		observer := d.observeAll()
		a.publishNames("origin", "x")
		localPublisher := b.publishNames("local", "local")
		observer.waitForActiveCount(2)
		for r, nextHop := range map[*testRelay]string{d: "b", e: "c"} {
			waitUntil(t, "the shortest route is selected", func() bool {
				selected := r.getRoute("x").Selected
				return selected != nil && selected.Peer == nextHop
			})
		}
		linkPath(t, e, d) // Last, so that the routes do not depend on measured round trips.
		receiver := d.subscribeVideo("x")
		receiver.waitForFrames("origin")

		require.NoError(t, b.Drain())
		assert.False(t, b.getStatus().Ready)
		b.waitForLog("msg=drained peer_subscriptions=0")
		waitForClose(t, localPublisher.Context(), transport.CodeClosed)
		observer.waitForEvents("local", active, ended)
		assert.EqualValues(t, 1, d.getStatus().Counters.FaultEnds, "the lease has ended, since the publisher might have returned")
		receiver.waitForFrames("origin")
		assert.Equal(t, []string{active}, observer.getEvents("x"))

		getSortedGroups := func() (groups []uint64) {
			for _, frame := range receiver.getFrames() {
				groups = append(groups, frame.Group)
			}
			slices.Sort(groups)
			return groups
		}
		var expected []uint64
		groups := getSortedGroups()
		for group := groups[0]; group <= groups[len(groups)-1]; group++ {
			expected = append(expected, group)
		}
		// A group that the newest has overtaken may still be in flight.
		waitUntilEqual(t, expected, func() []uint64 {
			return slices.DeleteFunc(getSortedGroups(), func(group uint64) bool { return group > slices.Max(expected) })
		})
	})
}
