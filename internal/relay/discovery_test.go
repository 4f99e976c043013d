package relay_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
)

func TestNameGivesLinksToTheAddressesThatWork(t *testing.T) {
	const addressCount, liveCount, linkCount = 8, 4, 2
	var hosts []netip.Addr
	members := map[string]*testRelay{}
	for index := range addressCount {
		if hosts = append(hosts, netip.MustParseAddr(virtualnet.AllocateHost())); index < liveCount {
			name := fmt.Sprint("member-", index)
			members[name] = startRelay(t, name, func(options *relay.Options) {
				options.Settings.PeerListen = hosts[index].String() + ":" + peerPort
			})
		}
	}
	testsupport.StartDNSServer(t, func(dnsmessage.Type) (dnsmessage.RCode, bool) { return dnsmessage.RCodeSuccess, true }, hosts...)
	dialer := startRelay(t, "dialer", func(options *relay.Options) {
		options.Settings.Peers, options.Settings.PeerDNSLinks = []string{"relays.test.:" + peerPort}, linkCount
	})
	listLinked := func() (names []string) {
		for name, state := range dialer.getPeerStates() {
			if state == admin.PeerUp {
				names = append(names, name)
			}
		}
		return names
	}
	var linked []string
	waitUntil(t, "the name has its links", func() bool { linked = listLinked(); return len(linked) >= linkCount })
	require.NoError(t, members[linked[0]].Close())
	waitUntil(t, "the link is replaced", func() bool {
		current := listLinked()
		return len(current) >= linkCount && !slices.Contains(current, linked[0])
	})

	dialer.settings.Peers = nil
	dialer.reloadSettings()
	waitUntilEqual(t, map[string]admin.PeerState{}, dialer.getPeerStates)
}

func TestOnlyAPeerThatFailsIsListedAsDown(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		gateway, staying, leaving, denying := startRelay(t, "gateway"), startRelay(t, "staying"), startRelay(t, "leaving"), startRelay(t, "denying")
		for _, edge := range []*testRelay{staying, leaving, denying} {
			linkPath(t, edge, gateway)
		}
		denying.settings.DeniedPeers = []string{"gateway"}
		denying.reloadSettings()
		assert.NoError(t, leaving.Close())
		waitUntilEqual(t, map[string]admin.PeerState{"staying": admin.PeerUp, "denying": admin.PeerDown}, gateway.getPeerStates)
	})
}

func TestPeerThatHasDrainedIsNotListedAlthoughItsCloseIsLost(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		gateway, staying, leaving := startRelay(t, "gateway"), startRelay(t, "staying"), startRelay(t, "leaving")
		linkPath(t, staying, gateway)
		linkPath(t, leaving, gateway)
		leaving.socket.applyChange(func() { leaving.socket.delay = 50 * time.Millisecond }) // The socket closes before it sends the last packet.
		require.NoError(t, leaving.Drain())
		waitUntil(t, "the link is silent", func() bool { return gateway.getPeer("leaving").State != admin.PeerUp })
		gateway.settings.DeniedPeers = []string{"leaving"} // It spares the idle timeout.
		gateway.reloadSettings()
		waitUntilEqual(t, map[string]admin.PeerState{"staying": admin.PeerUp}, gateway.getPeerStates)
	})
}

func TestLostPeerIsForgottenOnceAnotherPathReachesIt(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		first, second, edge := startRelay(t, "first"), startRelay(t, "second"), startRelay(t, "edge")
		linkPath(t, edge, first, second)
		edge.settings.DeniedPeers = []string{"first"}
		edge.reloadSettings()
		first.waitForPeerState("edge", admin.PeerDown)
		linkPath(t, edge, second)
		waitUntilEqual(t, map[string]admin.PeerState{"second": admin.PeerUp}, first.getPeerStates)
	})
}

func TestCrashOfAPeerIsForgottenAtItsDepartureFromASessionInTheOtherDirection(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		gateway, edge := startRelay(t, "gateway"), startRelay(t, "edge")
		linkPath(t, edge, gateway)
		gateway.dialPeers(edge)
		edge.killRelay()
		edge.settings.Peers = nil
		successor := edge.startSuccessor()
		waitUntil(t, "the gateway has lost the first session and dialed the second", func() bool {
			return gateway.CountLostPeers() == 1 && successor.getPeer("gateway").State == admin.PeerUp
		})
		require.NoError(t, successor.Close())
		waitUntilEqual(t, 0, gateway.CountLostPeers)
	})
}
