package relay_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
)

func (r *testRelay) getPeerStates() map[string]admin.PeerState {
	states := map[string]admin.PeerState{}
	peers, err := r.ListPeers(r.t.Context())
	assert.NoError(r.t, err)
	for _, peer := range peers {
		states[peer.Name] = peer.State
	}
	return states
}

func TestOwnEntryOfSharedPeerListIsIgnored(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		a, b := startRelay(t, "a"), startRelay(t, "b")
		a.dialPeers(a, b)
		b.dialPeers(a, b)
		waitUntilEqual(t, map[string]admin.PeerState{"b": admin.PeerUp}, a.getPeerStates)
		waitUntilEqual(t, map[string]admin.PeerState{"a": admin.PeerUp}, b.getPeerStates)
		assert.NotContains(t, a.log.String(), "level=WARN")
	})
}

func TestAddressThatPassesToAnotherRelayIsDialedAgain(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		dialer, first := startRelay(t, "dialer"), startRelay(t, "first")
		address := first.GetPeerAddress()
		dialer.dialPeers(first)
		waitUntilEqual(t, map[string]admin.PeerState{"first": admin.PeerUp}, dialer.getPeerStates)

		require.NoError(t, first.Close())
		moved := startRelay(t, "first")
		moved.dialPeers(dialer)
		waitUntilEqual(t, map[string]admin.PeerState{"dialer": admin.PeerUp}, moved.getPeerStates)
		startRelay(t, "second", func(options *relay.Options) { options.Settings.PeerListen = address })
		waitUntilEqual(t, map[string]admin.PeerState{"first": admin.PeerUp, "second": admin.PeerUp}, dialer.getPeerStates)
	})
}

// Each further handshake would cost a peer that is slow to answer another key exchange.
func TestUnansweredDialRepeatsOneHandshake(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		unanswered := listenOnNewHost(t)
		t.Cleanup(func() { _ = unanswered.Close() })
		startRelay(t, "a", func(options *relay.Options) { options.Settings.Peers = []string{unanswered.LocalAddr().String()} })
		connectionIDs, buffer := map[string]bool{}, make([]byte, quic.MaxDatagramBytes)
		for range 6 {
			byteCount, _, err := unanswered.ReadFrom(buffer)
			require.NoError(t, err)
			header, _ := (&quic.Config{}).ParseHeader(buffer[:byteCount])
			connectionIDs[string(header.DestinationID)] = true
		}
		assert.Len(t, connectionIDs, 1)
	})
}
