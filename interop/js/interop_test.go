//go:build interop

// Package js tests relays against the unmodified npm client @moq/net. The script
// run builds the clients and starts these tests.
package js

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// Every kind of client publishes at origin and subscribes to all the others at edge, one side with moq-lite-04 and the other with 05:
//
//	origin --v1-- transit-1 or transit-2 --v1-- gateway --v2-- edge
func TestBroadcastsSurviveTheLossOfATransitRelay(t *testing.T) {
	for name, isDev := range map[string]bool{"dev": true, "tokens": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, isDev)
			m.lite04Role = map[bool]string{true: "publisher", false: "subscriber"}[isDev]
			origin, gateway := m.startRelay("origin", "v2"), m.startRelay("gateway", "v2")
			edge, transit := m.startRelay("edge", "v2", gateway), m.startRelay("transit-1", "v1", origin, gateway)
			var publishers, subscribers []*client
			var paths []string
			for _, kind := range clientKinds {
				paths = append(paths, kind.getName())
				publishers = append(publishers, m.startClient(kind, "publisher", origin, m.buildURL(origin, "--put", kind.getName())))
				subscribers = append(subscribers, m.startClient(kind, "subscriber", edge, m.buildURL(edge, "--get", "")))
			}
			for _, subscriber := range subscribers {
				subscriber.waitForGroups(25, paths...)
			}

			// A route leaves a relay that the host starves. Its path then loses the next transit relay.
			for number, unaffected := 1, slices.Clone(paths); len(unaffected) > 0; number++ {
				name, nextName := fmt.Sprint("transit-", number), fmt.Sprint("transit-", number+1)
				next := m.startRelay(nextName, "v1", origin, gateway)
				next.waitForLinks(t, map[string]string{"origin": "v1", "gateway": "v1"})
				gateway.waitForLinks(t, map[string]string{name: "v1", nextName: "v1", "edge": "v2"})
				unaffected = slices.DeleteFunc(unaffected, func(path string) bool { return gateway.findNextHop(t, "room/"+path) == name })
				require.NoError(t, transit.process.Kill())
				for _, path := range paths {
					gateway.waitForNextHop(t, "room/"+path, nextName)
				}
				transit = next
			}
			subscribers[0].waitForGroups(125, paths...) // 5 s, which is longer than the lease.
			for _, subscriber := range subscribers {
				subscriber.waitForGroups(10, paths...)
				subscriber.requireAnnouncements(paths, "start")
			}

			for _, publisher := range publishers {
				publisher.sendCommand("unpublish")
			}
			for _, subscriber := range subscribers {
				subscriber.requireAnnouncements(paths, "start", "end")
			}
			for _, finished := range slices.Concat(publishers, subscribers) {
				actual, expectedVersion := finished.getHistory(), "moq-lite-05"
				if slices.Contains(publishers, finished) == (m.lite04Role == "publisher") {
					expectedVersion = "moq-lite-04"
				}
				assert.Equal(t, finished.kind.transport+" "+expectedVersion, actual.connection)
				assert.False(t, actual.isClosed)
				assert.Empty(t, actual.errors)
				for path, sequences := range actual.groups {
					assert.Len(t, slices.Compact(slices.Sorted(slices.Values(sequences))), len(sequences), "%s has duplicate groups", path)
				}
			}
		})
	}
}

// runDeparture returns once the subscriber has seen the end.
func runDeparture(t *testing.T, kind clientKind, leave func(publisher *client)) (origin *relay, publisher, subscriber *client) {
	m := newMesh(t, true)
	origin = m.startRelay("origin", "v2")
	publisher = m.startClient(kind, "publisher", origin, m.buildURL(origin))
	subscriber = m.startClient(clientKinds[0], "subscriber", origin, m.buildURL(origin))
	subscriber.waitForGroups(1, kind.getName())
	leave(publisher)
	subscriber.requireAnnouncements([]string{kind.getName()}, "start", "end")
	return origin, publisher, subscriber
}

func TestDepartureIsACleanEnd(t *testing.T) {
	for name, departure := range map[string]struct {
		kinds []clientKind
		leave func(*client)
	}{
		"connection closed":   {clientKinds, func(publisher *client) { publisher.sendCommand("close") }},
		"page reloaded":       {clientKinds[1:], func(publisher *client) { publisher.sendCommand("reload") }},
		"tab or process ends": {clientKinds[:2], func(publisher *client) { publisher.input.Close() }},
	} {
		for _, kind := range departure.kinds {
			t.Run(name+"/"+kind.getName(), func(t *testing.T) {
				t.Parallel()
				origin, _, _ := runDeparture(t, kind, departure.leave)
				status, err := origin.admin.GetStatus(t.Context())
				require.NoError(t, err)
				assert.EqualValues(t, 1, status.Counters.CleanEnds, "the relay waited for its publisher timeout")
			})
		}
	}
}

// Chromium may drop a closed tab's WebTransport connection without a packet, so the end can be of either kind.
// The browser keeps running, so that its exit cannot be what ends the broadcast.
func TestClosedTabEndsItsWebTransportBroadcast(t *testing.T) {
	_, publisher, subscriber := runDeparture(t, clientKinds[2], func(publisher *client) { publisher.sendCommand("close-tab") })
	waitUntil(t, func(c *assert.CollectT) { assert.Contains(c, publisher.getHistory().lastTimes, "tab-closed") })
	delay := hostStalls.MeasureRunTime(publisher.getHistory().lastTimes["tab-closed"], subscriber.getHistory().lastTimes["end"])
	t.Logf("the broadcast ended %v after the tab was closed", delay)
	assert.LessOrEqual(t, delay, 5*time.Second)
}

// The page sends nothing for 6 s, which is longer than the lease, so
// only the browser's answers to the relay's pings keep it live.
func TestBlockedPageStaysLive(t *testing.T) {
	for _, kind := range clientKinds[1:] {
		t.Run(kind.getName(), func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, true)
			origin := m.startRelay("origin", "v2")
			publisher := m.startClient(kind, "publisher", origin, m.buildURL(origin))
			subscriber := m.startClient(clientKinds[0], "subscriber", origin, m.buildURL(origin))
			subscriber.waitForGroups(1, kind.getName())
			publisher.sendCommand("block")
			subscriber.waitForGroups(50, kind.getName())
			subscriber.requireAnnouncements([]string{kind.getName()}, "start")
		})
	}
}

func TestChromiumReceivesFramesAtAPathMTUOf1280(t *testing.T) {
	const headerBytes = 28 // Of IPv4 and UDP.
	var maxPayloadBytes atomic.Int64
	maxPayloadBytes.Store(1280 - headerBytes)
	m := newMesh(t, false)
	origin := m.startRelay("origin", "v2")
	m.startClient(clientKinds[0], "publisher", origin, m.buildURL(origin, "--put", ""))
	narrowAddress := testsupport.StartNarrowPath(t, origin.clientAddress, &maxPayloadBytes)
	url := strings.Replace(m.buildURL(origin, "--get", ""), origin.clientAddress, narrowAddress, 1)
	m.startClient(clientKind{"chromium", "webtransport"}, "subscriber", origin, url).waitForGroups(25, clientKinds[0].getName())
}

func TestTokenMustBeValidForTheWholeSession(t *testing.T) {
	t.Parallel()
	for _, kind := range clientKinds {
		t.Run(kind.getName(), func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, false)
			origin := m.startRelay("origin", "v2")
			refused := m.startClient(kind, "subscriber", origin, m.buildURL(origin, "--get", "")+"AAAA")
			waitUntil(t, func(c *assert.CollectT) { assert.NotEmpty(c, refused.getHistory().errors) })
			assert.Empty(t, refused.getHistory().connection)

			expiring := m.launchClient(kind, "subscriber", origin)
			waitUntil(t, func(c *assert.CollectT) { assert.Contains(c, expiring.getHistory().lastTimes, "ready") })
			expiring.sendCommand(m.buildURL(origin, "--get", "", "--lifetime", "15s"))
			waitUntil(t, func(c *assert.CollectT) { assert.True(c, expiring.getHistory().isClosed, "%+v", expiring.getHistory()) })
		})
	}
}

// The client does not know the refusal stream's type.
func TestRefusalLeavesTheSessionOpen(t *testing.T) {
	for _, kind := range clientKinds {
		t.Run(kind.getName(), func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, false)
			origin := m.startRelay("origin", "v2")
			refused := m.startClient(kind, "publisher", origin, m.buildURL(origin, "--put", "other"))
			waitUntil(t, func(c *assert.CollectT) {
				status, err := origin.admin.GetStatus(t.Context())
				require.NoError(c, err)
				assert.EqualValues(c, 1, status.Counters.RefusedClaims["client_outside_grant"])
			})
			assert.Never(t, func() bool { return refused.getHistory().isClosed }, time.Second, 50*time.Millisecond)
			assert.Empty(t, refused.getHistory().errors)

			// Only a process that is still running can report the close.
			refused.sendCommand("close")
			waitUntil(t, func(c *assert.CollectT) { assert.True(c, refused.getHistory().isClosed) })
		})
	}
}
