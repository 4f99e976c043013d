package relay_test

import (
	"crypto/sha256"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// sourceServer serves one text over HTTPS, or status 503 while that is empty.
type sourceServer struct {
	url, caPath    string
	content        atomic.Pointer[string]
	unchangedCount atomic.Int64
}

func startSourceServer(t *testing.T, content string) *sourceServer {
	s := &sourceServer{caPath: filepath.Join(t.TempDir(), "ca.crt")}
	s.setContent(content)
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		content := *s.content.Load()
		entityTag := fmt.Sprintf(`"%x"`, sha256.Sum256([]byte(content)))
		if _, password, _ := request.BasicAuth(); content == "" || password != "secret" {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		if writer.Header().Set("ETag", entityTag); request.Header.Get("If-None-Match") == entityTag {
			s.unchangedCount.Add(1)
		}
		http.ServeContent(writer, request, "", time.Time{}, strings.NewReader(content))
	}))
	t.Cleanup(server.Close)
	s.url = strings.Replace(server.URL, "://", "://relay:secret@", 1) + "/fleet?key=secret"
	require.NoError(t, os.WriteFile(s.caPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	return s
}

func (s *sourceServer) setContent(content string) { s.content.Store(&content) }

func (s *sourceServer) configureRelay(options *relay.Options) {
	options.Settings.Source, options.Settings.SourceCA, options.Settings.SourceInterval = s.url, s.caPath, config.Duration(100*time.Millisecond)
}

func (r *testRelay) setBlockedNames(names ...string) {
	r.settings.BlockedNames = names
	r.reloadSettings()
}

func TestBlockAtEitherEndStopsTheNameAndItsFrames(t *testing.T) {
	runCases(t, map[string]int{"origin": 0, "edge": 1}, func(t *testing.T, blockingIndex int) {
		relays := versionMixes["v2"].startRelays(t, "origin", "edge")
		origin, edge, blocking := relays[0], relays[1], relays[blockingIndex]
		linkPath(t, origin, edge)
		watcher := edge.observeAll()
		origin.publishNames("first", "live/a/camera", "live/ab")
		watcher.waitForActiveCount(2)
		viewer := edge.subscribeVideo("live/a/camera")
		viewer.waitForFrames("first")

		blocking.setBlockedNames("live/a")
		assert.Equal(t, describeReset(transport.CodeUnauthorized), describeError(blocking.subscribeVideo("live/a/camera").waitForEnd()))
		waitUntilEqual(t, 0, func() int { return blocking.getStatus().Counts.Subscriptions })
		origin.publishNames("second", "live/a/camera", "live/b")
		watcher.waitForEvents("live/b", active)
		watcher.waitForEvents("live/a/camera", active, ended)
		watcher.waitForEvents("live/ab", active)
		assert.Equal(t, admin.RouteBlocked, blocking.getRoute("live/a/camera").State)

		late := startRelay(t, "late", func(options *relay.Options) { options.Settings.BlockedNames = []string{"live/a"} })
		linkPath(t, late, origin)
		waitUntilEqual(t, admin.StateReady, late.GetState)
		assert.Equal(t, 2, late.getStatus().Counts.AnnouncedBroadcasts)

		blocking.setBlockedNames()
		origin.publishNames("third", "live/a/camera")
		watcher.waitForActiveCount(3)
	})
}

func TestRelayAwaitsItsSourceAndKeepsTheLastGoodContent(t *testing.T) {
	t.Parallel()
	server, other := startSourceServer(t, ""), startRelay(t, "other")
	other.publishNames("first", "blocked", "free")
	r := startRelay(t, "follower", server.configureRelay)
	other.dialPeers(r)
	waitUntil(t, "the peer is refused", func() bool { return strings.Contains(other.log.String(), "has not loaded its source") })
	require.Equal(t, admin.StateAwaitingSource, r.GetState())

	server.setContent("version = 1\nblock = ['blocked']")
	waitUntilEqual(t, admin.StateReady, r.GetState)
	waitUntilEqual(t, []string{"free"}, r.observeAll().listNames)
	waitUntil(t, "a conditional request is sent", func() bool { return server.unchangedCount.Load() > 0 })
	for content, expectedError := range map[string]string{"": "HTTP 503", "version = 1\nblock = [": "line 2"} {
		server.setContent(content)
		waitUntil(t, expectedError, func() bool { return strings.Contains(r.getStatus().Sources[0].Error, expectedError) })
		r.reloadSettings()
		assert.Equal(t, admin.RouteBlocked, r.getRoute("blocked").State)
	}
	missing := r.settings
	missing.Source = filepath.Join(t.TempDir(), "absent.toml")
	require.ErrorContains(t, r.Reload(missing), "absent.toml")

	third := startRelay(t, "third")
	server.setContent(fmt.Sprintf(`{"version": 1, "deny-peer": ["other"], "relay": {"follow*": {"peer": [%q]}}}`, third.GetPeerAddress()))
	r.waitForPeerState("third", admin.PeerUp)
	waitUntil(t, "the denied peer has no session", func() bool { return !r.getPeer("other").HasSession() })
	status, err := json.Marshal(r.getStatus())
	require.NoError(t, err)
	assert.NotContains(t, string(status)+r.log.String(), "secret")
}

func TestDrainingRelayFollowsItsSourceAfterItsReplacementHasLinked(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		sourcePath := filepath.Join(t.TempDir(), "fleet.toml")
		require.NoError(t, os.WriteFile(sourcePath, []byte("version = 1"), 0o600))
		neighbor := startRelay(t, "neighbor")
		draining := startRelay(t, "replaced", withDrainTimeout(time.Minute), func(options *relay.Options) { options.Settings.Source = sourcePath })
		linkPath(t, draining, neighbor)
		draining.publishNames("first", "x")
		draining.observeAll().waitForActiveCount(1)
		var drain sync.WaitGroup
		defer drain.Wait()
		drain.Go(func() { assert.NoError(t, draining.Drain()) })
		draining.waitForState(admin.StateDraining)
		startRelay(t, "replaced").dialPeers(neighbor)
		time.Sleep(3 * time.Second)

		require.NoError(t, os.WriteFile(sourcePath, []byte("block = ['x']\nversion = 1"), 0o600))
		time.Sleep(time.Duration(draining.settings.SourceInterval))
		assert.Equal(t, admin.RouteBlocked, draining.getRoute("x").State)
	})
}
