package source

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/config"
)

// startRawServer answers each request with the bytes of response, and closes the connection.
func startRawServer(t *testing.T, response *atomic.Value) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		connection, _, err := http.NewResponseController(writer).Hijack()
		if assert.NoError(t, err) {
			_, _ = io.WriteString(connection, "HTTP/1.1 200 OK\r\n"+response.Load().(string))
			connection.Close()
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func (s *Set) pollFirstSource(t *testing.T) Status {
	return s.pollSource(t.Context(), s.sources[0])
}

func TestTruncatedResponseLiftsNoBlock(t *testing.T) {
	var response atomic.Value
	response.Store("\r\n\ufeff" + `{"version": 1, "block": ["a"]}`)
	sources, err := LoadSet(t.Context(), config.Settings{Source: startRawServer(t, &response)}, config.KeyMaterial{}, nil)
	require.NoError(t, err)
	for truncated, expectedError := range map[string]string{
		"\r\nversion = 1\n":                                        "expected Content-Length",
		"Content-Length: 25\r\n\r\nversion = 1\n":                  "unexpected EOF",
		"Transfer-Encoding: chunked\r\n\r\nc\r\nversion = 1\n\r\n": "unexpected EOF",
		"\r\n" + `{"version": 1`:                                   "may be truncated",
	} {
		response.Store(truncated)
		assert.Contains(t, sources.pollFirstSource(t).Error, expectedError, truncated)
		assert.Equal(t, []string{"a"}, sources.BuildState().Settings.BlockedNames, truncated)
	}
	response.Store("Transfer-Encoding: chunked\r\n\r\nc\r\nversion = 1\n\r\n0\r\n\r\n")
	assert.Empty(t, sources.pollFirstSource(t).Error)
	assert.Empty(t, sources.BuildState().Settings.BlockedNames)
}

func TestLastKeyThatLeavesASetIsRevoked(t *testing.T) {
	const key = `{"kty": "oct", "k": "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"}`
	for content, expectedKeyCount := range map[string]int{
		`{"keys": []}`: 0, `{"keys": [{"kty": "oct", "use": "enc"}]}`: 0, `{"keys": null}`: 0,
		`{"error": "unavailable"}`: 1, `{}`: 1, ``: 1,
	} {
		var response atomic.Value
		response.Store("\r\n" + `{"keys": [` + key + `]}`)
		sources, err := LoadSet(t.Context(), config.Settings{TokenKeys: []string{startRawServer(t, &response)}}, config.KeyMaterial{}, nil)
		require.NoError(t, err)
		response.Store("\r\n" + content)
		assert.Equal(t, expectedKeyCount == 1, sources.pollFirstSource(t).Error != "", content)
		assert.Len(t, sources.BuildState().Keys.Policy.Keys, expectedKeyCount, content)
	}
}

// A kept connection can lead to a server that DNS no longer names.
func TestPollsReplaceAnOldConnection(t *testing.T) {
	clientAddresses := make(chan string, 2)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		clientAddresses <- request.RemoteAddr
		_, _ = io.WriteString(writer, "version = 1")
	}))
	t.Cleanup(server.Close)
	sources, err := LoadSet(t.Context(), config.Settings{Source: server.URL}, config.KeyMaterial{}, nil)
	require.NoError(t, err)
	sources.reconnection.Interval = time.Nanosecond
	require.Empty(t, sources.pollFirstSource(t).Error)
	assert.NotEqual(t, <-clientAddresses, <-clientAddresses)
}

// A reload can move a key or a block from the relay's own settings into a source.
func TestReloadReadsAKnownSourceBeforeItApplies(t *testing.T) {
	var response atomic.Value
	response.Store("\r\n" + `{"version": 1}`)
	settings := config.Settings{Source: startRawServer(t, &response)}
	sources, err := LoadSet(t.Context(), settings, config.KeyMaterial{}, nil)
	require.NoError(t, err)
	for _, content := range []string{`{"version": 1, "block": ["a"]}`, "invalid"} {
		response.Store("\r\n" + content)
		sources, err = LoadSet(t.Context(), settings, config.KeyMaterial{}, sources)
		require.NoError(t, err)
		assert.Equal(t, []string{"a"}, sources.BuildState().Settings.BlockedNames)
	}
}

func TestReloadDoesNotWaitForAStalledSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		settings := config.Settings{Source: "absent.toml"}
		sources, _ := LoadSet(t.Context(), settings, config.KeyMaterial{}, nil)
		sources.sources[0].pollTurn <- struct{}{} // As a poll that stalls does.
		startTime := time.Now()
		_, err := LoadSet(t.Context(), settings, config.KeyMaterial{}, sources)
		require.NoError(t, err)
		assert.Equal(t, time.Second, time.Since(startTime))
		<-sources.sources[0].pollTurn
	})
}

func TestFollowerReportsThatASourceRevertsWhatAFailedReloadHasRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		settings := config.Settings{Source: filepath.Join(t.TempDir(), "source.toml"), SourceInterval: config.Duration(time.Second)}
		var sources *Set
		loadContent := func(content string) *Set {
			require.NoError(t, os.WriteFile(settings.Source, []byte(content), 0o600))
			loaded, err := LoadSet(t.Context(), settings, config.KeyMaterial{}, sources)
			require.NoError(t, err)
			return loaded
		}
		const blockingContent = "block = ['a']\nversion = 1"
		sources = loadContent(blockingContent)
		var changeCount atomic.Int64
		sources.FollowSources(t.Context(), slog.New(slog.DiscardHandler), func() { changeCount.Add(1) })
		synctest.Wait()
		loadContent("version = 1")
		require.Empty(t, sources.BuildState().Settings.BlockedNames)

		require.NoError(t, os.WriteFile(settings.Source, []byte(blockingContent), 0o600))
		time.Sleep(5 * time.Second)
		assert.EqualValues(t, 1, changeCount.Load())
	})
}
