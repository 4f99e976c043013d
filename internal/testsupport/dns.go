package testsupport

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"
)

var dnsServerAddress atomic.Pointer[net.UDPAddr]

// replaceDefaultResolver runs once, because the lookups of one test can outlive it.
var replaceDefaultResolver = sync.OnceFunc(func() {
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.DialUDP("udp", nil, dnsServerAddress.Load())
	}}
})

// StartDNSServer makes the default resolver give the IPv4 addresses hosts for every name, so t must not be parallel.
// getCode selects each answer's code, or drops the query.
func StartDNSServer(t *testing.T, getCode func(dnsmessage.Type) (code dnsmessage.RCode, isAnswered bool), hosts ...netip.Addr) {
	dnsServerAddress.Store(ServeDNS(t, getCode, func() []netip.Addr { return hosts }))
	replaceDefaultResolver()
}

// ServeDNS is StartDNSServer for other processes, with addresses that may change. It leaves the default resolver alone.
func ServeDNS(t *testing.T, getCode func(dnsmessage.Type) (code dnsmessage.RCode, isAnswered bool), listHosts func() []netip.Addr) *net.UDPAddr {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	go func() {
		for buffer := make([]byte, 1500); ; {
			byteCount, sender, err := socket.ReadFrom(buffer)
			var message dnsmessage.Message
			if err != nil || message.Unpack(buffer[:byteCount]) != nil {
				return
			}
			question := message.Questions[0]
			if message.RCode, message.Response = getCode(question.Type); !message.Response {
				continue
			}
			if question.Type == dnsmessage.TypeA {
				for _, host := range listHosts() {
					message.Answers = append(message.Answers, dnsmessage.Resource{
						Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}, Body: &dnsmessage.AResource{A: host.As4()},
					})
				}
			}
			message.Authoritative = true
			answer, _ := message.Pack()
			_, _ = socket.WriteTo(answer, sender)
		}
	}()
	return socket.LocalAddr().(*net.UDPAddr)
}
