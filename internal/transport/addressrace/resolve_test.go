package addressrace

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"
)

// startDNSServer resolves every name to 127.0.0.1 for the default resolver. getCode selects each answer's code, or drops the query.
func startDNSServer(t *testing.T, getCode func(dnsmessage.Type) (code dnsmessage.RCode, isAnswered bool)) {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", socket.LocalAddr().String())
	}}
	go func() {
		for buffer := make([]byte, 1500); ; {
			byteCount, sender, err := socket.ReadFrom(buffer)
			var message dnsmessage.Message
			if err != nil || message.Unpack(buffer[:byteCount]) != nil {
				return
			}
			if message.RCode, message.Response = getCode(message.Questions[0].Type); !message.Response {
				continue
			}
			if question := message.Questions[0]; question.Type == dnsmessage.TypeA {
				message.Answers = []dnsmessage.Resource{{
					Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, 1}},
				}}
			}
			message.Authoritative = true
			answer, _ := message.Pack()
			_, _ = socket.WriteTo(answer, sender)
		}
	}()
}

func TestDialOutlastsALostQueryAndAFailedDNSServer(t *testing.T) {
	knownAddresses.Clear()
	var isFailing, isSilent, answersIPv6 atomic.Bool
	startDNSServer(t, func(queryType dnsmessage.Type) (dnsmessage.RCode, bool) {
		if isFailing.Load() && (queryType == dnsmessage.TypeA || !answersIPv6.Load()) {
			return dnsmessage.RCodeServerFailure, true
		}
		return dnsmessage.RCodeSuccess, !isSilent.Load()
	})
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
