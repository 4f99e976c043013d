//go:build linux

package faults_test

import (
	"cmp"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/netem"
)

const unlimitedMbitPerSecond = 100_000

// emulatedPath carries the UDP packets of one client or peer at a time to a relay's port.
type emulatedPath struct {
	address  string // What the client or peer dials.
	emulator *netem.Emulator
}

// The directions of a path.
const (
	towardsRelay = iota
	fromRelay
)

// startPath starts a path to relayAddress. A rate of 0 in properties means no limit.
func startPath(t *testing.T, relayAddress string, properties netem.Properties) *emulatedPath {
	t.Helper()
	relay := netip.MustParseAddrPort(relayAddress)
	dialer := netip.AddrPortFrom(relay.Addr(), 1) // Replaced by the source of its first packet.
	emulator, err := netem.Start(netem.Config{ShardCount: 1, Links: []netem.Link{{
		Ends:       [2]netem.End{towardsRelay: {Relay: dialer}, fromRelay: {Relay: relay}},
		Properties: netem.Properties{MbitPerSecond: unlimitedMbitPerSecond},
	}}})
	require.NoError(t, err)
	t.Cleanup(emulator.Close)
	path := &emulatedPath{emulator.GetAddresses()[0][towardsRelay].String(), emulator}
	path.setProperties(properties)
	return path
}

func (p *emulatedPath) setProperties(properties netem.Properties) {
	p.setDirection(towardsRelay, properties)
	p.setDirection(fromRelay, properties)
}

func (p *emulatedPath) setDirection(direction int, properties netem.Properties) {
	properties.MbitPerSecond = cmp.Or(properties.MbitPerSecond, unlimitedMbitPerSecond)
	p.emulator.SetProperties(netem.Direction{EndIndex: direction}, properties)
}
