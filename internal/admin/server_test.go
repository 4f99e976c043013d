package admin_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/admintest"
	"github.com/relaymesh/relaymesh/internal/auth"
	fleetsource "github.com/relaymesh/relaymesh/internal/source"
)

func requestPath(source admin.Source, path string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	admin.NewHandler(source, nil).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "http://localhost"+path, nil))
	return recorder
}

func TestClientReturnsValuesOfSource(t *testing.T) {
	source := admintest.NewExampleSource()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	serveResult := make(chan error)
	go func() { serveResult <- admin.Serve(ctx, listener, source, nil) }()
	client := admin.Client{Address: listener.Addr().String()}

	status, err := client.GetStatus(ctx)
	require.NoError(t, err)
	assert.Equal(t, source.Status, status)
	peers, err := client.ListPeers(ctx)
	require.NoError(t, err)
	assert.Equal(t, source.Peers, peers)
	list, err := client.ListRoutes(ctx, "live/", 1)
	require.NoError(t, err)
	assert.Equal(t, admin.RouteList{Routes: []admin.Route{source.Routes[0].Route}, MatchCount: 2}, list)
	for _, expected := range source.Routes {
		actual, err := client.GetRoute(ctx, expected.Name)
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
	}
	for _, limit := range []int{0, admin.MaxListLimit + 1} {
		_, err = client.ListRoutes(ctx, "", limit)
		assert.ErrorContains(t, err, `HTTP 400: "limit: expected an integer from 1 to 1000000`)
	}

	cancel()
	assert.NoError(t, <-serveResult)
}

func TestEmptyListsEncodeAsArrays(t *testing.T) {
	assert.JSONEq(t, `[]`, requestPath(&admintest.Source{}, "/api/peers").Body.String())
	assert.JSONEq(t, `{"routes": [], "match_count": 0}`, requestPath(&admintest.Source{}, "/api/routes").Body.String())
}

func TestReadinessFollowsStatus(t *testing.T) {
	for expected, status := range map[string]admin.Status{
		"200 ready\n":         {Ready: true},
		"503 synchronizing\n": {},
		"503 draining\n":      {Ready: true, Draining: true},
		"503 isolated\n":      {State: admin.StateIsolated},
	} {
		source := &admintest.Source{Status: status}
		response := requestPath(source, "/readyz")
		assert.Equal(t, expected, fmt.Sprint(response.Code, " ", response.Body))
		assert.Equal(t, http.StatusOK, requestPath(source, "/healthz").Code)
	}
}

func TestSourceErrorIsServiceUnavailable(t *testing.T) {
	for _, path := range []string{"/healthz", "/readyz", "/metrics", "/api/status", "/api/peers", "/api/routes", "/api/routes?name=x"} {
		response := requestPath(&admintest.Source{Err: errors.New("stopped")}, path)
		assert.Equal(t, "503 query relay: stopped\n", fmt.Sprint(response.Code, " ", response.Body), path)
	}
}

type stalledSource struct{ admin.Source }

func (stalledSource) GetStatus(ctx context.Context) (admin.Status, error) {
	<-ctx.Done()
	return admin.Status{}, ctx.Err()
}

func TestStalledRelayFailsHealthCheckAndServesProfiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		assert.Equal(t, http.StatusServiceUnavailable, requestPath(stalledSource{}, "/healthz").Code)
	})
	assert.Contains(t, requestPath(stalledSource{}, "/debug/pprof/goroutine?debug=1").Body.String(), "goroutine profile")
}

func TestLoopbackListenerRefusesOtherHostHeaders(t *testing.T) {
	for _, testCase := range []struct {
		localIP      net.IP
		host         string
		expectedCode int
	}{
		{net.IPv4(127, 0, 0, 1), "127.0.0.1:4445", http.StatusOK},
		{net.IPv4(127, 0, 0, 1), "localhost", http.StatusOK},
		{net.IPv6loopback, "[::1]", http.StatusOK},
		{net.IPv4(127, 0, 0, 1), "rebound.example:4445", http.StatusForbidden},
		{net.IPv6loopback, "127.0.0.1.example", http.StatusForbidden},
		{net.IPv4(192, 0, 2, 1), "fra-1.example:4445", http.StatusOK},
	} {
		ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: testCase.localIP})
		recorder := httptest.NewRecorder()
		admin.NewHandler(&admintest.Source{}, nil).ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, http.MethodGet, "http://"+testCase.host+"/", nil))
		assert.Equal(t, testCase.expectedCode, recorder.Code, testCase.host)
	}
}

func TestMetricsReportStatusAndPeers(t *testing.T) {
	source := admintest.NewExampleSource()
	source.Peers = append(source.Peers, admin.Peer{Name: "a\"b\\\n\xff", State: admin.PeerUp})
	lines := strings.Split(requestPath(source, "/metrics").Body.String(), "\n")
	assert.Subset(t, lines, []string{
		`relaymesh_info{name="fra-1",protocol="v2",version="v1.2.3"} 1`,
		`relaymesh_ready 1`,
		`# HELP relaymesh_client_sessions Open client sessions.`,
		`relaymesh_state{state="ready"} 1`,
		`relaymesh_client_refusals_total{reason="unauthorized"} 4`,
		`relaymesh_refused_subscriptions_total{reason="cpu"} 6`,
		`relaymesh_client_egress_bytes_total 5000`,
		`relaymesh_certificate_expiry_timestamp_seconds{setting="tls-cert"} 1898553600`,
		`relaymesh_announced_broadcasts 40000`,
		`# TYPE relaymesh_ends_total counter`,
		`relaymesh_ends_total{cause="fault"} 10`,
		`relaymesh_refused_claims_total{reason="hop_limit"} 0`,
		`relaymesh_peers{state="up"} 2`,
		`relaymesh_peer_up{peer="127.0.0.4:4444"} 0`,
		`relaymesh_peer_up{peer="sin-1"} 0`,
		`relaymesh_peer_up{peer="a\"b\\\n` + "\uFFFD" + `"} 1`,
		`relaymesh_peer_rtt_seconds{peer="ams-1"} 0.0082`,
		`relaymesh_peer_quic_bytes_total{peer="ams-1",direction="received"} 70`,
	})
	isSeen := map[string]bool{}
	for _, line := range lines {
		assert.False(t, isSeen[line], "duplicate line %q", line)
		isSeen[line] = true
		assert.NotRegexp(t, `^# HELP (\S+ ?$|relaymesh_\S+ A statistic)`, line, "expected a help text")
	}
}

func TestMetricsBoundPeerSeries(t *testing.T) {
	source := &admintest.Source{}
	for index := range 1000 {
		source.Peers = append(source.Peers, admin.Peer{Name: fmt.Sprint("relay-", index), State: admin.PeerUp})
	}
	body := requestPath(source, "/metrics").Body.String()
	assert.Equal(t, 256, strings.Count(body, "relaymesh_peer_up{"))
	assert.Contains(t, body, `relaymesh_peers{state="up"} 1000`)
}

func TestMetricsShowAFailedSourceThatSharesItsLocation(t *testing.T) {
	relay := &admintest.Source{}
	relay.Status.Sources = []fleetsource.Status{{Setting: "token-key", Location: "keys", Error: "HTTP 503"}, {Setting: "token-key", Location: "keys"}}
	assert.Contains(t, requestPath(relay, "/metrics").Body.String(), `relaymesh_source_failed{setting="token-key",location="keys"} 1`)
}

func TestAlertRulesDashboardAndManualMatchMetrics(t *testing.T) {
	metricName := regexp.MustCompile(`relaymesh_\w+`)
	exportedNames := metricName.FindAllString(requestPath(admintest.NewExampleSource(), "/metrics").Body.String(), -1)
	for _, path := range []string{"../../deploy/alerts.yml", "../../deploy/grafana-dashboard.json"} {
		queries, err := os.ReadFile(path)
		require.NoError(t, err)
		assert.Subset(t, exportedNames, metricName.FindAllString(string(queries), -1), path)
	}
	for index, name := range exportedNames {
		exportedNames[index] = regexp.MustCompile(`_seconds_(bucket|sum|count)$`).ReplaceAllString(name, "_seconds")
	}
	manual, err := os.ReadFile("../../docs/operations.md")
	require.NoError(t, err)
	assert.Subset(t, metricName.FindAllString(string(manual), -1), exportedNames)
}

func TestRoutesIgnoreTheSlashesThatClientsMayAdd(t *testing.T) {
	source := admintest.NewExampleSource()
	for _, name := range []string{"/live/final", "live//final/"} {
		assert.Contains(t, requestPath(source, "/api/routes?name="+name).Body.String(), `"name":"live/final","state":"live"`)
	}
	assert.Contains(t, requestPath(source, "/api/routes?prefix=/live/").Body.String(), `"match_count":2`)
}

func TestClientRefusesAddressWithoutPort(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // No connection is opened, whatever the result.
	_, err := admin.Client{Address: "localhost"}.GetStatus(ctx)
	assert.EqualError(t, err, `admin address "localhost": expected HOST:PORT or a URL`)
}

// blockedSource answers no query for one route.
type blockedSource struct{ admin.Source }

func (blockedSource) GetRoute(ctx context.Context, _ string) (admin.RouteDetail, error) {
	<-ctx.Done()
	return admin.RouteDetail{}, ctx.Err()
}

func TestQueryForOneRouteTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder, startTime := httptest.NewRecorder(), time.Now()
		admin.NewHandler(blockedSource{}, nil).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "http://localhost/api/routes?name=a", nil))
		require.Equal(t, http.StatusServiceUnavailable, recorder.Code)
		require.Equal(t, 5*time.Second, time.Since(startTime))
	})
}

func (stalledSource) GetAdminPolicy() auth.AdminPolicy { return auth.AdminPolicy{} }

func (blockedSource) GetAdminPolicy() auth.AdminPolicy { return auth.AdminPolicy{} }
