//go:build interop

package moqrelay

import (
	"net"
	"net/netip"
	"testing"
	"time"
)

// insertClientLink returns the link through which later clients reach the relay.
func (m *mesh) insertClientLink(relayName string) *link {
	r, l := m.relays[relayName], startLink(m.t, lan)
	l.acceptorAddress.Store(net.UDPAddrFromAddrPort(netip.MustParseAddrPort(r.clientAddress)))
	r.clientAddress = l.getAddress()
	return l
}

func TestVanishedForeignPublisherEndsWithDefaultTimeouts(t *testing.T) {
	runCases(t, map[string][]string{"line": {"O-a-c"}, "hub": {"a-O-c-a"}, "two external relays": {"O-B-a-c"}}, func(t *testing.T, paths []string) {
		m := startMesh(t, meshOptions{usesDefaultTimeouts: true}, paths...)
		observers := m.startObservers("a", "c")
		observers.requireEvent(1, m.openPublisher("O").publishNames("live"), startLimit, "live")
		publisherLink := m.insertClientLink("O")
		observers.requireEvent(1, m.openPublisher("O").publishNames("x", "y"), startLimit, "x", "y")

		publisherLink.isCut.Store(true)
		time.Sleep(2 * time.Second)
		publisherLink.isCut.Store(false)
		observers.requireNoFurtherEvent(1, quietDuration, "x", "y")

		publisherLink.isCut.Store(true)
		observers.requireEvent(2, time.Now(), endLimit, "x", "y")
		observers.requireNoFurtherEvent(2, waitTimeout, "x", "y") // That includes the timeout at moq-relay.
		observers.requireNoFurtherEvent(1, 0, "live")
	})
}

func TestVanishedForeignPublisherEndsBehindAnExternalRelayWithShortTimeouts(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{usesDefaultTimeouts: true}, "O-B-a")
	m.startRelays("O")
	m.options.usesDefaultTimeouts = false
	m.startRelays("a", "B")
	m.waitForLinks()
	observers, publisherLink := m.startObservers("a"), m.insertClientLink("O")
	observers.requireEvent(1, m.openPublisher("O").publishNames("x"), startLimit, "x")
	observers.requireNoFurtherEvent(1, quietDuration, "x")

	publisherLink.isCut.Store(true)
	observers.requireEvent(2, time.Now(), endLimit, "x")
}
