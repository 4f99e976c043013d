//go:build linux

package fleet_test

import (
	"encoding/json"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"

	"github.com/relaymesh/relaymesh/internal/events"
)

// dnsServer answers each query of type A with hosts.
type dnsServer struct {
	address string
	hosts   atomic.Pointer[[]netip.Addr]
}

func startDNSServer(t *testing.T) *dnsServer {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	s := &dnsServer{address: socket.LocalAddr().String()}
	s.hosts.Store(new([]netip.Addr))
	go func() {
		for buffer := make([]byte, 1500); ; {
			byteCount, sender, err := socket.ReadFrom(buffer)
			var message dnsmessage.Message
			if err != nil || message.Unpack(buffer[:byteCount]) != nil {
				return
			}
			message.Response, message.Authoritative = true, true
			for _, host := range *s.hosts.Load() {
				if question := message.Questions[0]; question.Type == dnsmessage.TypeA {
					message.Answers = append(message.Answers, dnsmessage.Resource{
						Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}, Body: &dnsmessage.AResource{A: host.As4()},
					})
				}
			}
			answer, _ := message.Pack()
			_, _ = socket.WriteTo(answer, sender)
		}
	}()
	return s
}

// backend keeps a directory as docs/events.md says, and fails the test if the events of a name are out of order.
type backend struct {
	t      *testing.T
	isDown atomic.Bool
	// refusedCount is the number of requests during an outage.
	refusedCount atomic.Int64

	mutex        sync.Mutex
	live, stale  map[string]bool
	lastID       string
	causeCounts  map[string]int
	requestCount int
}

func newBackend(t *testing.T) *backend {
	return &backend{t: t, live: map[string]bool{}, causeCounts: map[string]int{}}
}

func (b *backend) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var batch struct{ Events []events.Event }
	if json.NewDecoder(request.Body).Decode(&batch) != nil || b.isDown.Load() {
		b.refusedCount.Add(1)
		writer.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if request.Header.Get("Webhook-Id") == b.lastID {
		return
	}
	b.lastID, b.requestCount = request.Header.Get("Webhook-Id"), b.requestCount+1
	for _, event := range batch.Events {
		b.causeCounts[event.Type+" "+event.Cause]++
		switch event.Type {
		case events.TypeSnapshotBegin:
			b.stale = maps.Clone(b.live)
		case events.TypeStart, events.TypeMove:
			assert.True(b.t, event.Cause == events.CauseSnapshot || b.live[event.Name] == (event.Type == events.TypeMove), "%+v", event)
			b.live[event.Name] = true
			delete(b.stale, event.Name)
		case events.TypeEnd:
			assert.True(b.t, b.live[event.Name], "%+v", event)
			delete(b.live, event.Name)
		case events.TypeSnapshotEnd:
			maps.DeleteFunc(b.live, func(name string, _ bool) bool { return b.stale[name] })
		}
	}
}

func (b *backend) listLive() map[string]bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return maps.Clone(b.live)
}
