package fleet

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/admintest"
)

func TestCrawlFollowsLinksAndRemembersTheRelaysBehindADeadSeed(t *testing.T) {
	mux := http.NewServeMux()
	proxy := httptest.NewServer(mux)
	defer proxy.Close()
	seed := httptest.NewServer(admin.NewHandler(&admintest.Source{Status: admin.Status{Name: "a"}, Peers: []admin.Peer{{Name: "b"}}}, nil))
	for name, peers := range map[string][]admin.Peer{
		"b": {{Name: "a"}, {Name: "c"}, {Name: "legacy", External: true}},
		"c": {{Name: "b"}, {Name: "dead"}},
	} {
		mux.Handle("/"+name+"/", http.StripPrefix("/"+name, admin.NewHandler(&admintest.Source{Status: admin.Status{Name: name}, Peers: peers}, nil)))
	}
	crawler, err := NewCrawler([]string{seed.URL}, proxy.URL+"/{name}", time.Minute)
	require.NoError(t, err)

	relays := crawler.CrawlRelays(t.Context())
	require.Len(t, IndexByName(relays), 3)
	require.Len(t, relays, 4)
	require.Equal(t, []string{"dead"}, ListSilentPeers(relays))

	seed.Close()
	require.Equal(t, []string{"a", "dead"}, ListSilentPeers(crawler.CrawlRelays(t.Context())))
}

func TestTrackingForgetsARelayThatHasLeft(t *testing.T) {
	var servedNames atomic.Pointer[[]string] // Each has the others as its peers.
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		name := strings.Split(request.URL.Path, "/")[1]
		source := &admintest.Source{Status: admin.Status{Name: name}, Err: errors.New("it has left")}
		for _, served := range *servedNames.Load() {
			if served == name {
				source.Err = nil
			} else {
				source.Peers = append(source.Peers, admin.Peer{Name: served})
			}
		}
		http.StripPrefix("/"+name, admin.NewHandler(source, nil)).ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	crawler, err := NewCrawler([]string{proxy.URL + "/seed"}, proxy.URL+"/{name}", time.Minute)
	require.NoError(t, err)
	for _, names := range [][]string{{"seed", "a"}, {"a", "b"}, {}, {"b", "c"}, {"c"}} {
		servedNames.Store(&names)
		require.Len(t, IndexByName(crawler.TrackRelays(t.Context())), len(names))
	}
	require.Equal(t, []string{proxy.URL + "/seed", proxy.URL + "/c"}, crawler.addresses)
}

func TestOnlySilentAddressOfAHostBelongsToItsOnlySilentPeer(t *testing.T) {
	running := (&admintest.Source{Status: admin.Status{Name: "a"}, Peers: []admin.Peer{{Name: "dead", Address: "127.0.0.1:4444"}}}).StartServer(t)
	failing := (&admintest.Source{Err: errors.New("stalled")}).StartServer(t)
	crawler, err := NewCrawler([]string{running, failing}, "", time.Minute)
	require.NoError(t, err)
	require.Equal(t, "dead", crawler.CrawlRelays(t.Context())[1].PeerName)
}

func TestAdminAddressOfAPeer(t *testing.T) {
	for _, testCase := range []struct{ seed, template, name, address, expected string }{
		{"seed.example:9000", "", "b", "192.0.2.1:51234", "192.0.2.1:9000"},
		{"[2001:db8::1]:9000", "", "b", "[2001:db8::2]:4444", "[2001:db8::2]:9000"},
		{"seed.example:9000", "", "", "b.example:4444", "b.example:9000"},
		{"https://proxy.example:8443/a", "", "b", "192.0.2.1:4444", ""},
		{"seed.example:9000", "{name}.example:4445", "b", "192.0.2.1:4444", "b.example:4445"},
		{"seed.example:9000", "{name}.example:4445", "", "192.0.2.1:4444", ""},
		{"seed.example:9000", "{name}.example:4445", "other.test/", "192.0.2.1:4444", ""},
	} {
		crawler, err := NewCrawler([]string{testCase.seed}, testCase.template, time.Second)
		require.NoError(t, err)
		require.Equal(t, testCase.expected, crawler.deriveAddress(admin.Peer{Name: testCase.name, Address: testCase.address}), "%+v", testCase)
	}
	_, err := NewCrawler(nil, "relay.example:4445", time.Second)
	require.ErrorContains(t, err, "expected {host} or {name}")
}
