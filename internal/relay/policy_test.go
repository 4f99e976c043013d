package relay_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
)

var protocolSettings = map[string]string{"v1": config.ProtocolV1, "v2": config.ProtocolV2}

func withPolicy(policy config.Policy) func(*relay.Options) {
	return func(options *relay.Options) { options.Settings.Policy = policy }
}

func (r *testRelay) reloadPolicy(policy config.Policy) {
	r.settings.Policy = policy
	require.NoError(r.t, r.Reload(r.settings))
}

func (r *testRelay) waitForNextHop(name, expected string) {
	r.t.Helper()
	waitUntilEqual(r.t, expected, func() string {
		if selected := r.getRoute(name).Selected; selected != nil {
			return selected.Peer
		}
		return ""
	})
}

// requireConsecutiveGroups requires every group from the lowest to the highest that the receiver has now, each once.
// A group can overtake another, so the missing ones may still be in flight.
func (r *receiver) requireConsecutiveGroups() {
	r.t.Helper()
	listGroups := func() (groups []uint64) {
		for _, frame := range r.getFrames() {
			groups = append(groups, frame.Group)
		}
		slices.Sort(groups)
		return groups
	}
	initial := listGroups()
	first, last := initial[0], initial[len(initial)-1]
	waitUntilEqual(r.t, int(last-first+1), func() int {
		return len(slices.DeleteFunc(slices.Compact(listGroups()), func(group uint64) bool { return group < first || group > last }))
	})
	groups := listGroups()
	require.Equal(r.t, slices.Compact(slices.Clone(groups)), groups, "no group is repeated")
}

func TestRoutesReturnToThePreferredPath(t *testing.T) {
	runSubtests(t, map[string]func(peerName string) config.Policy{
		"backup-peer": func(peerName string) config.Policy { return config.Policy{BackupPeers: []string{peerName}} },
		"peer-cost":   func(peerName string) config.Policy { return config.Policy{PeerCosts: []string{peerName + "=500"}} },
	}, func(t *testing.T, avoidPeer func(string) config.Policy) {
		runVirtualCases(t, protocolSettings, func(t *testing.T, protocol string) {
			withVersion := withProtocol(protocol)
			origin, core := startRelay(t, "origin", withVersion), startRelay(t, "core", withVersion)
			edge := startRelay(t, "edge", withVersion, withPolicy(avoidPeer("origin")))
			linkPath(t, core, edge, origin)
			linkPath(t, core, origin)
			observer := edge.observeAll()
			origin.publishNames("origin", "x")
			edge.waitForNextHop("x", "core")
			receiver := edge.subscribeVideo("x")
			requireNextHop := func(expected string) {
				t.Helper()
				edge.waitForNextHop("x", expected)
				receiver.waitForFrames("origin")
			}
			requireNextHop("core")

			require.NoError(t, core.Drain())
			requireNextHop("origin")
			core = startRelay(t, "core", withVersion)
			core.dialPeers(origin, edge)
			requireNextHop("core")

			edge.reloadPolicy(avoidPeer("core"))
			requireNextHop("origin")
			waitUntilEqual(t, 0, func() int { return core.getStatus().Counts.Subscriptions })
			edge.reloadPolicy(avoidPeer("origin"))
			requireNextHop("core")
			assert.Equal(t, []string{active}, observer.getEvents("x"))
			assert.Equal(t, 1, edge.countLinks("origin"))
			receiver.requireConsecutiveGroups()
		})
	})
}

func TestRelayWithoutTransitPassesOnlyItsOwnBroadcasts(t *testing.T) {
	runVirtualCases(t, protocolSettings, func(t *testing.T, protocol string) {
		a, b := startRelay(t, "a"), startRelay(t, "b")
		leaf := startRelay(t, "leaf", withProtocol(protocol), withPolicy(config.Policy{NoTransit: true}))
		linkPath(t, a, leaf, b)
		observer := b.observeAll()
		a.publishNames("a", "x")
		leaf.observeAll().waitForEvents("x", active)
		leaf.subscribeVideo("x").waitForFrames("a")
		leaf.publishNames("leaf", "own")
		observer.waitForEvents("own", active)
		b.subscribeVideo("own").waitForFrames("leaf")
		assert.Equal(t, admin.RouteUnknown, b.getRoute("x").State)

		linkPath(t, a, b)
		observer.waitForEvents("x", active)
		a.setCut(b, true)
		observer.waitForEvents("x", active, ended)
		assert.Equal(t, []string{active}, observer.getEvents("own"))
	})
}

func TestReloadAppliesThePolicyToAnExternalRelay(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		r := startRelayWithExternalPeer(t)
		linkExternal(t, r)
		r.reloadPolicy(config.Policy{BackupPeers: []string{"external"}})
		assert.True(t, r.getPeer("external").Backup)
	})
}
