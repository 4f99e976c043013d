//go:build interop

package moqrelay

import (
	"flag"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport"
)

const (
	// quietDuration exceeds the lease and the 5 s for which moq-relay keeps a lost route.
	quietDuration = 7 * time.Second
	// tombstoneDuration exceeds the time for which a tombstone could hide a ghost.
	tombstoneDuration = 17 * time.Second
)

var (
	stormBroadcastCount = flag.Int("broadcasts", 1000, "number of broadcasts in TestStorm")

	lan = meshOptions{}
	wan = meshOptions{oneWayDelay: 75 * time.Millisecond, lossRate: 0.01}

	ringPaths = []string{"a-B-c-D-a"}
	hubPaths  = []string{"a-H-b", "H-c", "b-c-d-b", "H-d"}
)

type topology struct {
	paths []string
	// observed are the mesh relays other than the origin, which is a.
	observed []string
}

var topologies = map[string]topology{
	"ring":                {ringPaths, []string{"c"}},
	"ring behind a relay": {[]string{"a-v-B-c-D-v"}, []string{"c", "v"}},
	"ring beside a ring":  {[]string{"a-B-c-D-e-F-c", "B-e", "B-D"}, []string{"c", "e"}},
	"hub":                 {hubPaths, []string{"b", "c", "d"}},
}

func runCases[Case any](t *testing.T, cases map[string]Case, run func(t *testing.T, testCase Case)) {
	t.Parallel()
	runSubtests(t, cases, run)
}

func runSubtests[Case any](t *testing.T, cases map[string]Case, run func(t *testing.T, testCase Case)) {
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, testCase)
		})
	}
}

func runOnEachNetwork(t *testing.T, run func(t *testing.T, options meshOptions)) {
	runSubtests(t, map[string]meshOptions{"lan": lan, "wan": wan}, run)
}

// requireEmptyTables waits until the relays have forgotten name, and exchange no announcement with external relays.
func (m *mesh) requireEmptyTables(name string, relayNames ...string) {
	m.t.Helper()
	waitUntil(m.t, func(c *assert.CollectT) {
		for _, relayName := range relayNames {
			assert.Equal(c, admin.RouteUnknown, m.getRoute(c, relayName, name).State, "route at %s", relayName)
			for _, neighbor := range m.relays[relayName].neighbors {
				peer := m.getPeer(c, relayName, neighbor)
				assert.Zero(c, peer.ClaimsExported+peer.ClaimsReceived, "claims between %s and %s", relayName, neighbor)
			}
		}
	})
}

func TestPublisherLeaves(t *testing.T) {
	runCases(t, topologies, func(t *testing.T, topology topology) {
		runOnEachNetwork(t, func(t *testing.T, options meshOptions) {
			m := startMesh(t, options, topology.paths...)
			meshRelays := append([]string{"a"}, topology.observed...)
			observers, p := m.startObservers(meshRelays...), m.openPublisher("a")
			externalObservers := m.startObservers(m.relays["c"].neighbors[0])

			startTime := p.publishNames("x")
			observers.requireEvent(1, startTime, startLimit, "x")
			externalObservers.requireEvent(1, startTime, startLimit, "x")
			observers.subscribeTrack("x")()
			externalObservers.subscribeTrack("x")()
			observers.requireNoFurtherEvent(1, quietDuration, "x")

			endTime := p.unpublishNames("x")
			observers.requireEvent(2, endTime, endLimit, "x")
			externalObservers.requireEvent(2, endTime, endLimit, "x")
			observers.requireNoFurtherEvent(2, tombstoneDuration, "x")
			m.requireEmptyTables("x", meshRelays...)
		})
	})
}

func TestOriginIsKilled(t *testing.T) {
	runCases(t, topologies, func(t *testing.T, topology topology) {
		networks := map[string]meshOptions{"lan": lan, "wan": wan, "default timeouts": {usesDefaultTimeouts: true}}
		runSubtests(t, networks, func(t *testing.T, options meshOptions) {
			m := startMesh(t, options, topology.paths...)
			observers := m.startObservers(topology.observed...)
			observers.requireEvent(1, m.openPublisher("a").publishNames("x"), startLimit, "x")
			observers.subscribeTrack("x")()

			observers.requireEvent(2, m.sendSignal("a", syscall.SIGKILL), endLimit, "x")
			observers.requireNoFurtherEvent(2, tombstoneDuration, "x")
			m.requireEmptyTables("x", topology.observed...)
		})
	})
}

func TestRelayOnTheRouteFails(t *testing.T) {
	signals := map[string]syscall.Signal{"killed": syscall.SIGKILL, "paused": syscall.SIGSTOP, "stopped": syscall.SIGTERM}
	runCases(t, map[string]string{"external": "a-B-c-D-e-a", "before an external relay": "a-b-M-c M-d-e-a"}, func(t *testing.T, paths string) {
		runSubtests(t, signals, func(t *testing.T, signal syscall.Signal) {
			runOnEachNetwork(t, func(t *testing.T, options meshOptions) {
				m := startMesh(t, options, strings.Fields(paths)...)
				observers := m.startObservers("c")
				observers.requireEvent(1, m.openPublisher("a").publishNames("x"), startLimit, "x")
				requireFrames := observers.subscribeTrack("x")
				requireFrames()
				time.Sleep(time.Second)
				shortestHopCount := len(m.getSelectedClaim("c", "x").Chain)

				m.sendSignal(m.relays["a"].neighbors[0], signal)
				observers.requireNoFurtherEvent(1, quietDuration, "x")
				requireFrames()
				assert.Len(t, m.getSelectedClaim("c", "x").Chain, shortestHopCount+1)
			})
		})
	})
}

// D learns x through c, and would never announce it to a relay that excludes its own hop.
func TestRouteThatFirstPassedThroughTheReceiverIsUsedLater(t *testing.T) {
	t.Parallel()
	m := newMesh(t, lan, ringPaths...)
	m.links["D-a"].isCut.Store(true)
	m.startRelays("a", "B", "c", "D")
	m.waitForLinks()
	observers, externalObservers := m.startObservers("c"), m.startObservers("D")
	startTime := m.openPublisher("a").publishNames("x")
	observers.requireEvent(1, startTime, startLimit, "x")
	externalObservers.requireEvent(1, startTime, startLimit, "x")
	m.links["D-a"].isCut.Store(false)
	m.waitForLinks()

	m.sendSignal("B", syscall.SIGKILL)
	observers.requireNoFurtherEvent(1, quietDuration, "x")
	assert.Equal(t, "D", m.getSelectedClaim("c", "x").Peer)
	observers.subscribeTrack("x")()
	externalObservers.subscribeTrack("x")()
	if !restartsOnRouteChange {
		externalObservers.requireNoFurtherEvent(1, 0, "x")
	}
}

// What B buffered before its pause is no evidence when it resumes.
func TestPausedExternalRelayCausesNoReappearance(t *testing.T) {
	t.Parallel()
	m := startMesh(t, meshOptions{usesDefaultTimeouts: true}, "a-B-c")
	observers, p := m.startObservers("c"), m.openPublisher("a")
	observers.requireEvent(1, p.publishNames("x", "y"), startLimit, "x", "y")

	pauseTime := m.sendSignal("B", syscall.SIGSTOP)
	time.Sleep(3 * time.Second)
	p.unpublishNames("x")
	observers.requireEvent(2, pauseTime, endLimit, "x", "y")
	time.Sleep(2 * time.Second)
	observers.requireEvent(3, m.sendSignal("B", syscall.SIGCONT), startLimit, "y")
	observers.requireNoFurtherEvent(2, quietDuration, "x")
}

func TestRestartedRelayIsLinkedAgain(t *testing.T) {
	runCases(t, map[string]string{"external": "B", "mesh": "c"}, func(t *testing.T, relayName string) {
		m := startMesh(t, lan, "a-B-c-d")
		observers := m.startObservers("d")
		observers.requireEvent(1, m.openPublisher("a").publishNames("x"), startLimit, "x")
		observers.requireEvent(2, m.sendSignal(relayName, syscall.SIGKILL), endLimit, "x")

		restartTime := time.Now()
		m.startRelays(relayName)
		m.waitForLinks()
		observers.requireEvent(3, restartTime, time.Since(restartTime)+startLimit, "x")
		observers.subscribeTrack("x")()
	})
}

func TestHopLimit(t *testing.T) {
	// Character i says whether the relay that is i links from the origin is external.
	runCases(t, map[string]string{
		"alternating":              "rXrXrXrXrXrXrXrXrXr",
		"external at 16":           "rrXrXrXrXrXrXrXrXrr",
		"external at 15":           "rrrrrrrrrrrrrrrXrrr",
		"consecutive externals":    "rXXXrrrrrrrrrXXXrrr",
		"externals past the limit": "rrrrrrrrrrrrrrrXXXr",
	}, func(t *testing.T, kinds string) {
		var names, withinLimit, beyondLimit []string
		for index, kind := range kinds {
			name := fmt.Sprintf("%c%d", kind, index)
			if names = append(names, name); !isExternal(name) && index <= 16 {
				withinLimit = append(withinLimit, name)
			} else if !isExternal(name) {
				beyondLimit = append(beyondLimit, name)
			}
		}
		m := startMesh(t, meshOptions{oneWayDelay: 10 * time.Millisecond}, strings.Join(names, "-"))
		near, far, p := m.startObservers(withinLimit...), m.startObservers(beyondLimit...), m.openPublisher("r0")

		near.requireEvent(1, p.publishNames("x"), startLimit, "x")
		near.subscribeTrack("x")()
		far.requireEvent(1, m.openPublisher(withinLimit[len(withinLimit)/2]).publishNames("y"), startLimit, "y")
		far.subscribeTrack("y")()
		near.requireNoFurtherEvent(1, 2*quietDuration, "x", "y")
		assert.LessOrEqual(t, len(m.getSelectedClaim(beyondLimit[0], "y").Chain), 16)
		far.requireNoFurtherEvent(0, 0, "x")
		for _, name := range withinLimit[1:] {
			claim := m.getSelectedClaim(name, "x")
			assert.Equal(t, name, fmt.Sprint("r", len(claim.Chain)), "hop count")
		}
		t.Logf("proof age at the last relay: %s", m.getSelectedClaim(withinLimit[len(withinLimit)-1], "x").ProofAge)

		near.requireEvent(2, p.unpublishNames("x"), endLimit, "x")
		near.requireEvent(3, p.publishNames("x"), startLimit, "x")
		observers{t, near.list[1:]}.requireEvent(4, m.sendSignal("r0", syscall.SIGKILL), endLimit, "x")
	})
}

func TestNewerPublisherTakesOverAndStandbyReturns(t *testing.T) {
	t.Parallel()
	m := startMesh(t, lan, hubPaths...)
	observers, older, newer := m.startObservers("a", "b", "c", "d"), m.openPublisher("a"), m.openPublisher("d")
	observers.requireEvent(1, older.publishNames("x"), startLimit, "x")
	observers.requireEvent(3, newer.publishNames("x"), startLimit, "x")
	observers.requireNoFurtherEvent(3, quietDuration, "x")
	observers.requireEvent(5, newer.unpublishNames("x"), startLimit, "x")
	observers.subscribeTrack("x")()
	observers.requireEvent(6, older.unpublishNames("x"), endLimit, "x")
}

func TestBroadcastOfForeignOrigin(t *testing.T) {
	runCases(t, map[string]topology{
		"ring":                   {[]string{"O-a-B-c-O"}, []string{"a", "c"}},
		"hub":                    {[]string{"a-O-b", "O-c", "a-b-c-a", "c-v"}, []string{"a", "b", "c", "v"}},
		"ring behind the origin": {[]string{"O-B-a-D-c-B", "O-D"}, []string{"a", "c"}},
	}, func(t *testing.T, topology topology) {
		runOnEachNetwork(t, func(t *testing.T, options meshOptions) {
			m := startMesh(t, options, topology.paths...)
			observers, p := m.startObservers(topology.observed...), m.openPublisher("O")
			observers.requireEvent(1, p.publishNames("x", "x/y"), startLimit, "x", "x/y")
			observers.subscribeTrack("x")()
			observers.requireNoFurtherEvent(1, quietDuration, "x", "x/y")

			observers.requireEvent(2, p.unpublishNames("x"), endLimit, "x")
			observers.requireNoFurtherEvent(2, quietDuration, "x")
			observers.requireEvent(3, p.publishNames("x"), startLimit, "x")
			observers.subscribeTrack("x")()
			observers.requireNoFurtherEvent(1, 0, "x/y")
		})
	})
}

// a routes through B and offers that to D, and c routes through D and offers that to B.
// After O's Ended, B and D fall back to those routes without telling a or c.
func TestForeignGhostBetweenTwoExternalRelaysEnds(t *testing.T) {
	t.Parallel()
	m := startMesh(t, lan, "O-B-a-D-c-B", "O-D")
	setCrossLinksCut := func(isCut bool) {
		m.links["D-a"].isCut.Store(isCut)
		m.links["B-c"].isCut.Store(isCut)
	}
	setCrossLinksCut(true)
	observers, p := m.startObservers("a", "c"), m.openPublisher("O")
	observers.requireEvent(1, p.publishNames("x"), startLimit, "x")
	setCrossLinksCut(false)
	waitUntil(t, func(c *assert.CollectT) {
		assert.Equal(c, 1, m.getPeer(c, "a", "D").ClaimsExported)
		assert.Equal(c, 1, m.getPeer(c, "c", "B").ClaimsExported)
	})
	observers.requireNoFurtherEvent(1, startLimit, "x")

	observers.requireEvent(2, p.unpublishNames("x"), endLimit, "x")
	observers.requireNoFurtherEvent(2, quietDuration, "x")
	m.requireEmptyTables("x", "a", "c")
}

func TestForeignPublisherIsSucceededByAnother(t *testing.T) {
	t.Parallel()
	m := startMesh(t, lan, "O-a-B-c")
	observers, current := m.startObservers("a", "c"), m.openPublisher("O")
	observers.requireEvent(1, current.publishNames("x"), startLimit, "x")
	for index := range 4 {
		time.Sleep(time.Second)
		successor := m.openPublisher("O")
		current.unpublishNames("x")
		observers.requireEvent(3+2*index, successor.publishNames("x"), endLimit, "x")
		current = successor
	}
	observers.subscribeTrack("x")()
}

func TestForeignBroadcastEndsWhenItsRelayIsKilled(t *testing.T) {
	t.Parallel()
	m := startMesh(t, meshOptions{usesDefaultTimeouts: true}, "O-a-B-c-O")
	observers := m.startObservers("a", "c")
	observers.requireEvent(1, m.openPublisher("O").publishNames("x"), startLimit, "x")
	time.Sleep(time.Second)
	observers.requireEvent(2, m.sendSignal("O", syscall.SIGKILL), endLimit, "x")
	observers.requireNoFurtherEvent(2, tombstoneDuration, "x")
}

func TestForeignBroadcastEndsWhenItsPublisherFallsSilent(t *testing.T) {
	t.Parallel()
	m := startMesh(t, lan, "O-a-B-c")
	observers, publisherLink := m.startObservers("a", "c"), startLink(t, lan)
	publisherLink.acceptorAddress.Store(net.UDPAddrFromAddrPort(netip.MustParseAddrPort(m.relays["O"].clientAddress)))
	m.relays["O"].clientAddress = publisherLink.getAddress()
	observers.requireEvent(1, m.openPublisher("O").publishNames("x"), startLimit, "x")
	observers.requireNoFurtherEvent(1, quietDuration, "x")

	publisherLink.isCut.Store(true)
	observers.requireEvent(2, time.Now(), endLimit, "x")
	observers.requireNoFurtherEvent(2, quietDuration, "x")
}

// moq-relay closes its session on a repeated hop ID, and fails the announce stream on an invalid escape.
func TestExternalRelayAcceptsEverythingThatTheMeshSends(t *testing.T) {
	t.Parallel()
	m := startMesh(t, lan, "O-a-v-B")
	observers, p := m.startObservers("v", "B"), m.openPublisher("a")
	observers.requireEvent(1, m.openPublisher("O").publishNames("foreign"), startLimit, "foreign")
	invalidNames := []string{`a\b`, "a/*", "a/../b", "a\nb", "\uFEFFa"}
	p.publishNames(invalidNames...)
	observers.requireEvent(1, p.publishNames("valid"), startLimit, "valid")
	observers.subscribeTrack("foreign")()
	observers.requireNoFurtherEvent(1, startLimit, "foreign", "valid")
	observers.requireNoFurtherEvent(0, 0, invalidNames...)
}

func TestStorm(t *testing.T) {
	for _, testCase := range []struct {
		name, path, origin, observed string
		broadcastCount               int
	}{
		{"ring", "a-B-c-D-a", "a", "c", *stormBroadcastCount},
		{"foreign origin", "O-c", "O", "c", *stormBroadcastCount},
		{"line", "a-B-c-D-e-F-g-H-i-J-k-L-m-N-o-P-q", "a", "q", *stormBroadcastCount / 5},
		{"leaf", "a-c-B", "a", "c", *stormBroadcastCount * 8},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			m := startMesh(t, meshOptions{oneWayDelay: 10 * time.Millisecond}, testCase.path)
			names := generateNames(testCase.broadcastCount)
			observers, p := m.startObservers(testCase.observed), m.openPublisher(testCase.origin)
			observers.requireEvent(1, p.publishNames(names...), startLimit, names...)
			time.Sleep(startLimit)
			stopMeasurement := m.measureLoad()
			observers.requireNoFurtherEvent(1, quietDuration, names...)
			stopMeasurement()
			observers.requireEvent(2, p.unpublishNames(names...), endLimit, names...)
			observers.requireNoFurtherEvent(2, quietDuration, names...)
		})
	}
}

func TestClientCannotSubscribeToProofTrack(t *testing.T) {
	t.Parallel()
	m := startMesh(t, lan, "a-B-c")
	observers := m.startObservers("c")
	observers.requireEvent(1, m.openPublisher("a").publishNames("x"), startLimit, "x")
	result := make(chan error, 1)
	track := fmt.Sprintf(".relaymesh/proof/%x/1/1", m.getSelectedClaim("c", "x").PublicationID)
	_, err := observers.list[0].session.Subscribe("x", track, moqclient.Handler{
		OnFrame: func(moqclient.Frame) { result <- nil }, OnEnd: func(err error) { result <- err },
	})
	require.NoError(t, err)
	var reset *transport.Error
	require.ErrorAs(t, <-result, &reset)
	assert.Equal(t, transport.CodeNotFound, reset.Code)
}

func TestForeignBroadcastSurvivesTheLossOfItsRoute(t *testing.T) {
	t.Parallel()
	runOnEachNetwork(t, func(t *testing.T, options meshOptions) {
		m := startMesh(t, options, "O-a-c-d-e-O")
		observers := m.startObservers("c")
		observers.requireEvent(1, m.openPublisher("O").publishNames("x"), startLimit, "x")
		requireFrames := observers.subscribeTrack("x")
		requireFrames()
		m.sendSignal("a", syscall.SIGKILL)
		observers.requireNoFurtherEvent(1, quietDuration, "x")
		requireFrames()
	})
}

func TestForeignBroadcastReachesTheHopLimit(t *testing.T) {
	t.Parallel()
	m := startMesh(t, meshOptions{oneWayDelay: 40 * time.Millisecond}, "O-a-b-c-d-e-f-g-h-i-j-k-l-m-n-o-p")
	observers, p := m.startObservers("p"), m.openPublisher("O")
	observers.requireEvent(1, p.publishNames("x"), startLimit, "x")
	observers.requireNoFurtherEvent(1, quietDuration, "x")
	observers.requireEvent(2, p.unpublishNames("x"), endLimit, "x")
}

// moq-relay may replace a publisher by another without any message on an open announce stream.
func TestForeignPublisherIsSucceededByOneThatOverlapsIt(t *testing.T) {
	t.Parallel()
	m := startMesh(t, lan, "O-a-B-c")
	observers, current := m.startObservers("a", "c"), m.openPublisher("O")
	observers.requireEvent(1, current.publishNames("x"), startLimit, "x")
	time.Sleep(time.Second)
	m.openPublisher("O").publishNames("x")
	time.Sleep(100 * time.Millisecond)
	observers.requireEvent(3, current.unpublishNames("x"), endLimit, "x")
	observers.subscribeTrack("x")()
}
