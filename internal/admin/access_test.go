package admin_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/activity"
	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/admintest"
)

// requestAt serves a request as if it had arrived at localIP. It opens no socket.
func requestAt(source admin.Source, localIP, method, path, authorization string) *httptest.ResponseRecorder {
	ctx := context.WithValue(context.Background(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.ParseIP(localIP)})
	request, recorder := httptest.NewRequestWithContext(ctx, method, "http://localhost"+path, nil), httptest.NewRecorder()
	request.Header.Set("Authorization", authorization)
	admin.NewHandler(source, nil).ServeHTTP(recorder, request)
	return recorder
}

var privatePaths = []string{"/api/events", "/api/audience", "/api/mesh", "/api/sessions?subject=a", "/api/sessions?prefix=a"}

func TestPrivateDataNeedLoopbackOrCredentials(t *testing.T) {
	source := admintest.NewExampleSource()
	for _, path := range privatePaths {
		assert.Equal(t, http.StatusOK, requestAt(source, "127.0.0.1", http.MethodHead, path, "").Code, path)
		assert.Equal(t, http.StatusForbidden, requestAt(source, "192.0.2.1", http.MethodHead, path, "Bearer anything").Code, path)
	}
	assert.Equal(t, http.StatusOK, requestAt(source, "192.0.2.1", http.MethodGet, "/api/status", "").Code)
}

func TestPublicListsOmitPrivateData(t *testing.T) {
	source := admintest.NewExampleSource()
	source.Routes[1].HistoryEntries = []admin.HistoryEntry{{Publisher: &activity.Publisher{Subject: "alice"}}}
	for path, privateText := range map[string]string{"/api/sessions": "live/final", "/api/routes?name=live/final": "alice"} {
		assert.Contains(t, requestAt(source, "127.0.0.1", http.MethodGet, path, "").Body.String(), privateText)
		response := requestAt(source, "192.0.2.1", http.MethodGet, path, "")
		assert.Equal(t, http.StatusOK, response.Code)
		assert.NotContains(t, response.Body.String(), privateText)
	}
}

func TestTokenIsRequiredOnEveryAddressExceptForProbes(t *testing.T) {
	source := admintest.NewExampleSource()
	source.Policy.Tokens = []string{"previous-token", "current"}
	for _, localIP := range []string{"127.0.0.1", "192.0.2.1"} {
		for _, path := range append([]string{"/", "/metrics", "/api/status", "/debug/pprof/"}, privatePaths...) {
			for authorization, expected := range map[string]int{
				"": 401, "Bearer ": 401, "Bearer curren": 401, "current": 401, "Bearer current": 200, "bearer previous-token": 200, "Basic OmN1cnJlbnQ=": 200,
			} {
				assert.Equal(t, expected, requestAt(source, localIP, http.MethodHead, path, authorization).Code, "%s %q", path, authorization)
			}
		}
		assert.Equal(t, http.StatusUnauthorized, requestAt(source, localIP, http.MethodPut, "/api/cordon", "").Code)
		assert.Equal(t, http.StatusOK, requestAt(source, localIP, http.MethodGet, "/healthz", "").Code)
	}
}
