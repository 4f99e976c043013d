package source

import (
	"context"
	"crypto/x509"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/config"
)

func TestInterruptedFirstPollIsRepeatedAndARedirectGetsNoQuery(t *testing.T) {
	ctx, interruptLoad := context.WithCancel(t.Context())
	defer interruptLoad()
	var requestCount atomic.Int64
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case requestCount.Add(1) == 1:
			interruptLoad()
			<-request.Context().Done()
		case request.URL.Path == "/old":
			http.Redirect(writer, request, "/new", http.StatusFound)
		default:
			assert.Empty(t, request.Referer())
			_, _ = io.WriteString(writer, "version = 1\nblock = ['a']")
		}
	}))
	t.Cleanup(server.Close)
	keys := config.KeyMaterial{SourceRoots: x509.NewCertPool()}
	keys.SourceRoots.AddCert(server.Certificate())
	sources, err := LoadSet(ctx, config.Settings{Source: server.URL + "/old?key=secret", SourceInterval: config.Duration(time.Hour)}, keys, nil)
	require.NoError(t, err)
	require.True(t, sources.BuildState().LacksDocument)

	hasChanged := make(chan struct{})
	sources.FollowSources(t.Context(), slog.New(slog.DiscardHandler), func() { close(hasChanged) })
	<-hasChanged
	assert.Equal(t, []string{"a"}, sources.BuildState().Settings.BlockedNames)
}
