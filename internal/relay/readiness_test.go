package relay_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
)

func withPeers(addresses ...string) func(*relay.Options) {
	return func(options *relay.Options) { options.Settings.Peers = addresses }
}

func TestSolitaryRelayStaysReadyWhileNewRelaysJoin(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		first := startRelay(t, "first")
		first.waitForState(admin.StateReady)
		time.Sleep(time.Second)
		var last *testRelay
		for step := range 1000 {
			if step%40 == 0 && step < 280 {
				last = startRelay(t, fmt.Sprint("joined-", step), withPeers(first.GetPeerAddress()))
			}
			require.Equal(t, admin.StateReady, first.GetState(), "step %d", step)
			time.Sleep(10 * time.Millisecond)
		}
		last.waitForState(admin.StateReady)
	})
}

func TestSolitaryRelayWaitsForTheTableOfAMeshThatFindsIt(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		solitary, gateway, origin := startRelay(t, "solitary"), startRelay(t, "gateway"), startRelay(t, "origin")
		linkPath(t, gateway, origin)
		origin.publishNames("", generateNames("live/", 3000)...)
		time.Sleep(3 * time.Second)
		gateway.socket.applyChange(func() { gateway.socket.bitsPerSecond = 300_000 })
		gateway.dialPeers(solitary)
		solitary.waitForState(admin.StateSynchronizing)
		solitary.waitForState(admin.StateReady)
		require.Equal(t, 3000, solitary.getStatus().Counts.AnnouncedBroadcasts)
	})
}

func TestRelayThatListsOnlyItselfIsReadyOnceTheOthersHaveClosed(t *testing.T) {
	runVirtualCases(t, map[string]admin.State{"close": admin.StateReady, "crash": admin.StateIsolated}, func(t *testing.T, expected admin.State) {
		last, other := startRelay(t, "last"), startRelay(t, "other")
		last.dialPeers(last)
		linkPath(t, other, last)
		time.Sleep(3 * time.Second)
		if expected == admin.StateReady {
			require.NoError(t, other.Close())
		} else {
			other.killRelay()
		}
		time.Sleep(time.Minute)
		require.Equal(t, expected, last.GetState())
	})
}

func TestRelayHasNotStartedWithoutItsSourceOrTheTableOfASilentPeer(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		origin := startRelay(t, "origin")
		origin.publishNames("", "x")
		origin.socket.applyChange(func() { origin.socket.isSilent = true })
		edge := startRelay(t, "edge", withPeers(origin.GetPeerAddress()))
		require.NoError(t, edge.SetCordoned(true))
		sourceless := startRelay(t, "sourceless", func(options *relay.Options) { options.Settings.Source = t.TempDir() + "/missing.toml" })
		for range 50 {
			require.False(t, edge.HasStarted() || sourceless.HasStarted())
			time.Sleep(100 * time.Millisecond)
		}
		origin.socket.applyChange(func() { origin.socket.isSilent = false })
		waitUntil(t, "the relay has started", edge.HasStarted)
		require.Equal(t, 1, edge.getStatus().Counts.AnnouncedBroadcasts)
	})
}

func TestRelayThatDialsNobodyInAPlannedMeshIsNotReadyWithoutALink(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		path := t.TempDir() + "/source.toml"
		writeSource := func(content string) { require.NoError(t, os.WriteFile(path, []byte("version = 1\n"+content), 0o600)) }
		withSource := func(options *relay.Options) { options.Settings.Source = path }
		writeSource("[relay.other]\npeer = ['127.0.0.1:1']")
		gateway := startRelay(t, "gateway", withSource)
		time.Sleep(5 * time.Second)
		require.Equal(t, admin.StateIsolated, gateway.GetState())
		require.NoError(t, gateway.SetCordoned(true))
		require.True(t, gateway.getStatus().LacksTable)
		require.NoError(t, gateway.SetCordoned(false))

		writeSource(fmt.Sprintf("[relay.edge]\npeer = [%q]", gateway.GetPeerAddress()))
		edge := startRelay(t, "edge", withSource)
		edge.waitForState(admin.StateReady)
		gateway.waitForState(admin.StateReady)

		writeSource("[relay.other]\npeer = ['127.0.0.1:1']")
		time.Sleep(time.Minute)
		require.Equal(t, admin.StateIsolated, edge.GetState())

		writeSource("")
		time.Sleep(time.Minute)
		require.Equal(t, admin.StateReady, gateway.GetState())
	})
}
