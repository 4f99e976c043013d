package relay_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
)

func (r *testRelay) waitForState(expected admin.State) {
	r.t.Helper()
	waitUntilEqual(r.t, expected, func() admin.State { return r.getStatus().State })
	assert.Equal(r.t, expected == admin.StateReady, r.getStatus().Ready)
}

func TestCordonedRelayRefusesNewClientsAndServesTheOthers(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a")
		publisher := r.publishNames("label", "x")
		r.observeAll().waitForActiveCount(1)
		require.NoError(t, r.SetCordoned(true))
		r.waitForState(admin.StateCordoned)
		_, err := clientquic.Dial(t.Context(), r.GetClientAddress(), clientquic.DialOptions{TLS: unverifiedTLS})
		require.Error(t, err)
		assert.NotZero(t, r.getStatus().Counters.ClientRefusals["cordoned"])
		r.waitForLog("reason=cordoned")
		publisher.subscribeTrack("x", "video").waitForFrames("label")

		require.NoError(t, r.SetCordoned(false))
		r.waitForState(admin.StateReady)
		r.subscribeVideo("x").waitForFrames("label")
	})
}

func TestRelayIsNotReadyWhileEveryPeerIsDown(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		dialer, acceptor := startRelay(t, "dialer"), startRelay(t, "acceptor")
		linkPath(t, dialer, acceptor)
		for isCut, expected := range []admin.State{admin.StateReady, admin.StateIsolated, admin.StateReady} {
			dialer.setCut(acceptor, isCut == 1)
			dialer.waitForState(expected)
			acceptor.waitForState(expected)
		}
	})
}

func TestLostInboundPeerStaysListedUntilItReturnsOrAReloadSucceeds(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		acceptor := startRelay(t, "acceptor")
		for range 2 {
			dialer := startRelay(t, "dialer")
			linkPath(t, dialer, acceptor)
			peers, err := acceptor.ListPeers(t.Context())
			require.NoError(t, err)
			require.Len(t, peers, 1)
			require.NoError(t, dialer.Close())
			acceptor.waitForPeerState("dialer", admin.PeerDown)
			assert.NotEmpty(t, acceptor.getPeer("dialer").LastError)
			acceptor.waitForState(admin.StateIsolated)
		}

		_, err := acceptor.ReloadFrom(func() (config.Settings, error) { return config.Settings{}, errors.New("invalid") })
		require.Error(t, err)
		assert.True(t, acceptor.getStatus().ReloadFailed)
		acceptor.waitForState(admin.StateIsolated)

		_, err = acceptor.ReloadFrom(func() (config.Settings, error) { return acceptor.settings, nil })
		require.NoError(t, err)
		assert.False(t, acceptor.getStatus().ReloadFailed)
		assert.EqualValues(t, 1, acceptor.getStatus().Counters.FailedReloads)
		assert.Zero(t, acceptor.getPeer("dialer"))
		acceptor.waitForState(admin.StateReady)
	})
}

func TestPeerThatRemovesItsLinkIsNotListedAsDown(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		dialer, acceptor := startRelay(t, "dialer"), startRelay(t, "acceptor")
		linkPath(t, dialer, acceptor)
		dialer.settings.Peers = nil
		dialer.dialPeers()
		acceptor.waitForLog("peer session closed")
		assert.Zero(t, acceptor.getPeer("dialer"))
	})
}

func TestListsSpanSeveralHoldsOfTheMutex(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelay(t, "a")
		names := generateNames("live/", 3000)
		r.publishNames("", append(generateNames("other/", 3000), names...)...)
		r.observeAll().waitForActiveCount(6000)
		for _, limit := range []int{1, 100, 5000} {
			list, err := r.ListRoutes(t.Context(), "live/", limit)
			require.NoError(t, err)
			var actual []string
			for route, err := range list.Routes {
				require.NoError(t, err)
				actual = append(actual, route.Name)
			}
			assert.Equal(t, names[:min(limit, len(names))], actual)
			assert.Equal(t, len(names), list.MatchCount)
		}

		list, err := r.ListSessions(t.Context(), admin.SessionQuery{Limit: 1})
		require.NoError(t, err)
		assert.Equal(t, 2, list.TotalCount)
		require.Len(t, list.Sessions, 1)
		assert.Equal(t, 6000, list.Sessions[0].Broadcasts)
	})
}

func TestRelayThatDialsNobodyIsNotReadyWithoutTheTableOfItsPeer(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		const nameCount = 3000
		dialer := startRelay(t, "dialer")
		dialer.publishNames("", generateNames("live/", nameCount)...)
		dialer.observeAll().waitForActiveCount(nameCount)
		acceptor := startRelay(t, "acceptor")
		assert.Equal(t, admin.StateSynchronizing, acceptor.getStatus().State)
		dialer.dialPeers(acceptor)
		acceptor.waitForPeerState("dialer", admin.PeerUp)
		acceptor.waitForState(admin.StateReady)
		assert.Equal(t, nameCount, acceptor.getStatus().Counts.AnnouncedBroadcasts)
	})
}

func TestReloadDoesNotMakeARelayReadyWhosePeersStillRun(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		dialer, acceptor := startRelay(t, "dialer"), startRelay(t, "acceptor")
		linkPath(t, dialer, acceptor)
		dialer.settings.DeniedPeers = []string{"acceptor"}
		dialer.reloadSettings()
		acceptor.waitForPeerState("dialer", admin.PeerDown)
		acceptor.waitForState(admin.StateIsolated)
		_, err := acceptor.ReloadFrom(func() (config.Settings, error) { return acceptor.settings, nil })
		require.NoError(t, err)
		assert.Equal(t, admin.StateIsolated, acceptor.getStatus().State)
	})
}

func TestRelayIsNotReadyWhileItsPeerIsStalledBeforeItsTable(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		acceptor := startRelay(t, "acceptor")
		peer := startScriptedPeer(t, acceptor, scriptedPeerOptions{protocol: peerProtocols["v2"]})
		peer.publishName("live")
		peer.runInCore(func() {
			time.Sleep(4 * timing.Tick)
			assert.Equal(t, admin.StateSynchronizing, acceptor.getStatus().State)
		})
		acceptor.waitForState(admin.StateReady)
		assert.Equal(t, 1, acceptor.getStatus().Counts.AnnouncedBroadcasts)
	})
}

func TestRelayThatHasLostEveryLinkIsNotReadyBeforeTheNextTable(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		dialer, acceptor := startRelay(t, "dialer"), startRelay(t, "acceptor")
		linkPath(t, dialer, acceptor)
		acceptor.waitForState(admin.StateReady)
		require.NoError(t, dialer.Close())
		acceptor.waitForState(admin.StateIsolated)
		time.Sleep(2 * timing.Tick)
		peer := startScriptedPeer(t, acceptor, scriptedPeerOptions{protocol: peerProtocols["v2"]})
		waitUntilEqual(t, false, func() bool { return acceptor.getStatus().State == admin.StateIsolated })
		peer.runInCore(func() {
			time.Sleep(2 * timing.Tick)
			assert.Equal(t, admin.StateSynchronizing, acceptor.getStatus().State)
		})
		acceptor.waitForState(admin.StateReady)
	})
}

func TestRelayIsNotReadyAfterACutBeforeItHasItsTableAgain(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		const nameCount = 3000
		dialer, acceptor := startRelay(t, "dialer"), startRelay(t, "acceptor")
		linkPath(t, dialer, acceptor)
		dialer.publishNames("", generateNames("live/", nameCount)...)
		observer := acceptor.observeAll()
		observer.waitForActiveCount(nameCount)
		acceptor.waitForState(admin.StateReady)
		dialer.setCut(acceptor, true)
		observer.waitForActiveCount(0)
		dialer.setCut(acceptor, false)
		acceptor.waitForState(admin.StateReady)
		assert.Equal(t, nameCount, acceptor.getStatus().Counts.AnnouncedBroadcasts)
	})
}

func TestRelayIsNotReadyBeforeItsOnlyPeerHasATable(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		gateway, edge := startRelay(t, "gateway"), startRelay(t, "edge")
		startScriptedPeer(t, gateway, scriptedPeerOptions{protocol: peerProtocols["v2"], beforeFirstRound: func(origin *scriptedPeer) {
			require.NoError(t, origin.publisher.Publish([]byte("live"), 0))
			edge.dialPeers(gateway)
			assert.Never(t, func() bool { return edge.getStatus().Ready }, 8*time.Second, timing.Resolution)
		}})
		edge.waitForState(admin.StateReady)
	})
}
