//go:build linux

package faults_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestClientPassesTheFullRelayOfAHostName(t *testing.T) {
	full, free := startRelay(t, "full", "--max-client-sessions", "1"), startRelay(t, "free")
	for _, relay := range []*relayProcess{full, free} {
		publisher := dialClient(t, relay.clientAddress)
		require.NoError(t, publisher.Publish(nil, "live"))
		recordWatch(t, publisher, "").waitForCounts(t, eventCounts{startCount: 1}, setupTimeout)
	}
	first, second := netip.MustParseAddrPort(full.clientAddress), netip.MustParseAddrPort(free.clientAddress)
	testsupport.StartDNSServer(t, func(dnsmessage.Type) (dnsmessage.RCode, bool) { return dnsmessage.RCodeSuccess, true }, first.Addr(), second.Addr())
	for _, scheme := range []string{"moql", "https"} {
		t.Run(scheme, func(t *testing.T) {
			watcher := dialClient(t, fmt.Sprintf("%s://relays.test.:%d", scheme, first.Port()))
			recordWatch(t, watcher, "").waitForCounts(t, eventCounts{startCount: 1}, setupTimeout)
		})
	}
}

func TestDialOutlastsAResolutionThatTakesLongerThanAHandshakeMay(t *testing.T) {
	address := netip.MustParseAddrPort(startRelay(t, "a").clientAddress)
	answerTime := time.Now().Add(3200 * time.Millisecond)
	testsupport.StartDNSServer(t, func(dnsmessage.Type) (dnsmessage.RCode, bool) {
		time.Sleep(time.Until(answerTime))
		return dnsmessage.RCodeSuccess, true
	}, address.Addr())
	dialClient(t, fmt.Sprintf("slow.test.:%d", address.Port()))
}
