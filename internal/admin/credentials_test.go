package admin_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
)

func TestRunningCommandFollowsATokenRotation(t *testing.T) {
	const firstToken, nextToken = "first-token-0123456789", "next-token-0123456789"
	var isRotated atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "Bearer "+map[bool]string{false: firstToken, true: nextToken}[isRotated.Load()] {
			writer.WriteHeader(http.StatusUnauthorized)
		}
		_, _ = writer.Write([]byte("{}"))
	}))
	t.Cleanup(server.Close)
	flags := admin.CredentialFlags{TokenFile: filepath.Join(t.TempDir(), "admin.token")}
	require.NoError(t, os.WriteFile(flags.TokenFile, []byte(firstToken), 0o600))
	ctx, err := flags.AttachCredentials(t.Context())
	require.NoError(t, err)
	requestStatus := func() error {
		_, err := admin.Client{Address: server.URL}.GetStatus(ctx)
		return err
	}

	require.NoError(t, os.Remove(flags.TokenFile))
	require.NoError(t, requestStatus())
	isRotated.Store(true)
	require.ErrorContains(t, requestStatus(), "HTTP 401")
	require.NoError(t, os.WriteFile(flags.TokenFile, []byte(nextToken), 0o600))
	require.NoError(t, requestStatus())
}
