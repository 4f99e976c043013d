package fleet_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/activity"
	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/admintest"
	"github.com/relaymesh/relaymesh/internal/admin/fleet"
)

func TestAggregatorCountsEachRelayOnceAndNamesTheOthers(t *testing.T) {
	newSource := func(name string, entries ...admin.HistoryEntry) *admintest.Source {
		group := activity.Group{Name: "x", Viewers: 2, Bytes: 10}
		return &admintest.Source{
			Status: admin.Status{Name: name, APIVersion: admin.APIVersion}, Audience: activity.Audience{Total: group, Groups: []activity.Group{group}},
			Routes: []admin.RouteDetail{{Route: admin.Route{Name: "x"}, HistoryEntries: entries}},
			Peers:  []admin.Peer{{Name: "unlisted"}, {Name: "foreign", External: true, State: admin.PeerUp}},
		}
	}
	timeout := admin.HistoryEntry{PublicationID: 1, Outcome: "timeout", EndTime: time.Unix(20, 0).UTC()}
	atOrigin := admin.HistoryEntry{PublicationID: 1, Outcome: "timeout", EndTime: time.Unix(10, 0).UTC(), Publisher: &activity.Publisher{Subject: "alice"}}
	edge, release := newSource("edge", timeout, timeout), &admintest.Source{Status: admin.Status{Name: "release", Version: "7e914c8"}}
	var addresses []string
	for _, source := range []*admintest.Source{edge, edge, newSource("origin", atOrigin), release, {Err: errors.New("stalled")}} {
		addresses = append(addresses, source.StartServer(t))
	}
	aggregator := fleet.Aggregator{Relays: fleet.QueryRelays(t.Context(), addresses, time.Minute), IsWholeFleet: true, Timeout: time.Minute}

	audience := aggregator.SumAudience(t.Context(), activity.AudienceQuery{}, 10)
	assert.Equal(t, []activity.Group{{Name: "x", Viewers: 4, Bytes: 20}}, audience.Groups)
	require.Len(t, audience.Failures, 4)
	for index, expected := range [][2]string{{"release", "7e914c8"}, {"", "stalled"}, {"unlisted", "no admin address"}, {"foreign", "another implementation"}} {
		assert.Equal(t, expected[0], audience.Failures[index].Name)
		assert.Contains(t, audience.Failures[index].Error, expected[1])
	}

	timeout.Publisher = atOrigin.Publisher
	assert.Equal(t, []fleet.HistoryEntry{{HistoryEntry: atOrigin, RelayCount: 2}, {HistoryEntry: timeout, RelayCount: 1}}, aggregator.MergeHistory(t.Context(), "x").Entries)
}

func TestSecondProcessOfANameIsFoundCountedAndReported(t *testing.T) {
	mux := http.NewServeMux()
	proxy := httptest.NewServer(mux)
	t.Cleanup(proxy.Close)
	for host, peerHosts := range map[string][]string{"a": {"b", "edge.1"}, "b": {"a", "edge.2"}, "edge.1": {"a"}, "edge.2": {"b"}} {
		source := &admintest.Source{Audience: activity.Audience{Total: activity.Group{Viewers: 1}}}
		source.Status = admin.Status{Name: strings.Split(host, ".")[0], APIVersion: admin.APIVersion, Ready: true}
		for _, peerHost := range peerHosts {
			source.Peers = append(source.Peers, admin.Peer{Name: strings.Split(peerHost, ".")[0], Address: peerHost + ":4444", State: admin.PeerUp})
		}
		mux.Handle("/"+host+"/", http.StripPrefix("/"+host, admin.NewHandler(source, nil)))
	}
	crawler, err := fleet.NewCrawler([]string{proxy.URL + "/a", proxy.URL + "/a/"}, proxy.URL+"/{host}", time.Minute)
	require.NoError(t, err)
	relays := crawler.CrawlRelays(t.Context())
	assert.EqualValues(t, 4, fleet.Aggregator{Relays: relays, Timeout: time.Minute}.SumAudience(t.Context(), activity.AudienceQuery{}, 1).Total.Viewers)
	warnings := analyzeMesh(t, relays).Warnings
	require.Len(t, warnings, 1)
	assert.Contains(t, warnings[0], "both report the name edge")
}

// Each connection to the seed reaches the next relay, as with a name that has all their addresses.
func TestAddressOfSeveralRelaysGivesTheAnswerOfOneOrAFailure(t *testing.T) {
	type handlerKey struct{}
	var connectionCount atomic.Int64
	seed := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.Context().Value(handlerKey{}).(http.Handler).ServeHTTP(writer, request)
	}))
	seed.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		status := admin.Status{Name: fmt.Sprint("seed-", connectionCount.Add(1)), APIVersion: admin.APIVersion}
		return context.WithValue(ctx, handlerKey{}, admin.NewHandler(&admintest.Source{Status: status}, nil))
	}
	seed.Start()
	t.Cleanup(seed.Close)
	aggregator := fleet.Aggregator{Relays: fleet.QueryRelays(t.Context(), []string{seed.URL}, time.Minute), Timeout: time.Minute}
	for range 120 {
		fleet.QueryRelays(t.Context(), []string{(&admintest.Source{}).StartServer(t)}, time.Minute)
	}
	assert.Empty(t, aggregator.SumAudience(t.Context(), activity.AudienceQuery{}, 1).Failures)
	seed.CloseClientConnections()
	assert.Len(t, aggregator.SumAudience(t.Context(), activity.AudienceQuery{}, 1).Failures, 1)
}
