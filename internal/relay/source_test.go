package relay

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/config"
)

func TestAdminEndpointsFailWhileTheCoreIsBlocked(t *testing.T) {
	settings := config.NewSettings()
	settings.Name, settings.Dev, settings.Listen, settings.PeerListen = "a", true, "127.0.0.1:0", "127.0.0.1:0"
	r, err := Start(Options{Settings: settings})
	require.NoError(t, err)
	defer func() { assert.NoError(t, r.Close()) }()
	requirePathStatus := func(timeout time.Duration, expected int) {
		for _, path := range []string{"/healthz", "/api/peers", "/api/sessions", "/api/routes", "/api/routes?name=x"} {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			response := httptest.NewRecorder()
			admin.NewHandler(r, nil).ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodGet, "http://localhost"+path, nil))
			cancel()
			assert.Equal(t, expected, response.Code, path)
		}
	}

	r.mutex.Lock()
	requirePathStatus(10*time.Millisecond, http.StatusServiceUnavailable)
	r.mutex.Unlock()
	requirePathStatus(time.Minute, http.StatusOK)
}
