//go:build linux

package faults_test

import (
	"cmp"
	"net"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
)

const (
	unlimitedMbitPerSecond = 100_000
	// maxFlowCount exceeds the number of source ports that a client uses in one test.
	maxFlowCount = 256
)

// emulatedPath carries the UDP packets of a client or a peer to a relay's port.
type emulatedPath struct {
	address  string // What the client or peer dials.
	emulator *netem.Emulator
	virtual  *virtualPath // It replaces emulator in virtual time.
}

// The directions of a path.
const (
	towardsRelay = iota
	fromRelay
)

// startPath starts a path to relayAddress for one socket at a time: all packets of the relay go to the socket that has sent last.
// A rate of 0 in properties means no limit.
func startPath(t *testing.T, relayAddress string, properties netem.Properties) *emulatedPath {
	t.Helper()
	if virtualnet.IsActive() {
		path := startVirtualPath(t, func() string { return relayAddress })
		path.setProperties(properties)
		return path
	}
	return startLinks(t, relayAddress, properties, 1)
}

// startMultiFlowPath is startPath with one link for each source port. A Go client needs it if its relay
// drains or restarts, because it then dials from new sockets while that of its session is still in use.
func startMultiFlowPath(t *testing.T, relayAddress string, properties netem.Properties) *emulatedPath {
	t.Helper()
	if virtualnet.IsActive() {
		return startPath(t, relayAddress, properties)
	}
	path, flowCount := startLinks(t, relayAddress, properties, maxFlowCount), 0
	addresses := path.emulator.GetAddresses()
	path.address = startLoadBalancer(t, func() string {
		flowCount++
		assert.LessOrEqual(t, flowCount, maxFlowCount, "source ports on the path to %s", relayAddress)
		return addresses[flowCount%maxFlowCount][towardsRelay].String()
	})
	return path
}

func startLinks(t *testing.T, relayAddress string, properties netem.Properties, linkCount int) *emulatedPath {
	t.Helper()
	relay := netip.MustParseAddrPort(relayAddress)
	dialer := netip.AddrPortFrom(relay.Addr(), 1) // Replaced by the source of its first packet.
	emulator, err := netem.Start(netem.Config{ShardCount: 1, Links: slices.Repeat([]netem.Link{{
		Ends:       [2]netem.End{towardsRelay: {Relay: dialer}, fromRelay: {Relay: relay}},
		Properties: netem.Properties{MbitPerSecond: unlimitedMbitPerSecond},
	}}, linkCount)})
	require.NoError(t, err)
	t.Cleanup(emulator.Close)
	path := &emulatedPath{address: emulator.GetAddresses()[0][towardsRelay].String(), emulator: emulator}
	path.setProperties(properties)
	return path
}

func (p *emulatedPath) setProperties(properties netem.Properties) {
	p.setDirection(towardsRelay, properties)
	p.setDirection(fromRelay, properties)
}

func (p *emulatedPath) setDirection(direction int, properties netem.Properties) {
	properties.MbitPerSecond = cmp.Or(properties.MbitPerSecond, unlimitedMbitPerSecond)
	if p.virtual != nil {
		p.virtual.setDirection(direction, properties)
		return
	}
	for index := range p.emulator.GetAddresses() {
		p.emulator.SetProperties(netem.Direction{LinkIndex: index, EndIndex: direction}, properties)
	}
}

// startLoadBalancer returns an address that binds each new source port to the address that selectBackend returns.
func startLoadBalancer(t *testing.T, selectBackend func() string) string {
	if virtualnet.IsActive() {
		return startVirtualPath(t, selectBackend).address
	}
	frontend, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = frontend.Close() })
	forwardAnswers := func(flow net.Conn, source netip.AddrPort) {
		for packet := make([]byte, 1500); ; {
			byteCount, err := flow.Read(packet)
			if err != nil { // The backend has exited, or the test has ended.
				return
			}
			_, _ = frontend.WriteToUDPAddrPort(packet[:byteCount], source)
		}
	}
	go func() {
		flows := map[netip.AddrPort]net.Conn{}
		for packet := make([]byte, 1500); ; {
			byteCount, source, err := frontend.ReadFromUDPAddrPort(packet)
			if err != nil {
				break
			}
			if flows[source] == nil {
				flows[source], err = net.Dial("udp", selectBackend())
				assert.NoError(t, err)
				go forwardAnswers(flows[source], source)
			}
			_, _ = flows[source].Write(packet[:byteCount])
		}
		for _, flow := range flows {
			_ = flow.Close()
		}
	}()
	return frontend.LocalAddr().String()
}
