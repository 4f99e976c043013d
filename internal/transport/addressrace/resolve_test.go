package addressrace

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/net/dns/dnsmessage"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestDialOutlastsALostQueryAndAFailedDNSServer(t *testing.T) {
	knownAddresses.Clear()
	var isFailing, isSilent, answersIPv6 atomic.Bool
	testsupport.StartDNSServer(t, func(queryType dnsmessage.Type) (dnsmessage.RCode, bool) {
		if isFailing.Load() && (queryType == dnsmessage.TypeA || !answersIPv6.Load()) {
			return dnsmessage.RCodeServerFailure, true
		}
		return dnsmessage.RCodeSuccess, !isSilent.Load()
	}, netip.MustParseAddr("127.0.0.1"))
	dialHost := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := Dial(ctx, "relay.test.:1", func(ctx context.Context, _ netip.AddrPort) (bool, error) { return true, ctx.Err() }, func(bool) {})
		return err
	}
	isSilent.Store(true)
	time.AfterFunc(300*time.Millisecond, func() { isSilent.Store(false) })
	assert.NoError(t, dialHost(), "after a lost query")
	isSilent.Store(true)
	assert.NoError(t, dialHost(), "with a silent server")
	isFailing.Store(true)
	assert.NoError(t, dialHost(), "with a failing server")
	answersIPv6.Store(true)
	assert.NoError(t, dialHost(), "with a server that fails for one family")
}

func TestDialDoesNotWaitForAFamilyWhoseQueriesAreDropped(t *testing.T) {
	knownAddresses.Clear()
	testsupport.StartDNSServer(t, func(queryType dnsmessage.Type) (dnsmessage.RCode, bool) {
		return dnsmessage.RCodeSuccess, queryType == dnsmessage.TypeA
	}, netip.MustParseAddr("127.0.0.1"))
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := Dial(ctx, "relay.test.:1", func(ctx context.Context, _ netip.AddrPort) (bool, error) { return true, ctx.Err() }, func(bool) {})
	assert.NoError(t, err)
}
