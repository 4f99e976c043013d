//go:build unix

package operator_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/activity"
	"github.com/relaymesh/relaymesh/internal/admin"
)

func TestAudienceFailsIfBytesLackTheirName(t *testing.T) {
	responses := map[string]any{
		"/api/status": admin.Status{Name: "a", APIVersion: admin.APIVersion}, "/api/peers": []admin.Peer{}, "/api/audience": activity.Audience{UnattributedBytes: 7},
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = json.NewEncoder(writer).Encode(responses[request.URL.Path])
	}))
	defer server.Close()
	require.Contains(t, runCommand(t, 3, "audience", "--admin", server.URL), "the names of 7 bytes of ended sessions are unknown")
}
