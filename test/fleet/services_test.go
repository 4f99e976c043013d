//go:build linux

package fleet_test

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/net/dns/dnsmessage"

	"github.com/relaymesh/relaymesh/internal/events"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// dnsServer answers each query of type A with hosts.
type dnsServer struct {
	address string
	hosts   atomic.Pointer[[]netip.Addr]
}

func startDNSServer(t *testing.T) *dnsServer {
	s := &dnsServer{}
	s.hosts.Store(new([]netip.Addr))
	getCode := func(dnsmessage.Type) (dnsmessage.RCode, bool) { return dnsmessage.RCodeSuccess, true }
	s.address = testsupport.ServeDNS(t, getCode, func() []netip.Addr { return *s.hosts.Load() }).String()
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
