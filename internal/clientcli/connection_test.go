package clientcli

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/identity"
)

func TestReconnectionUsesCredentialsThatWereRenewedOnDisk(t *testing.T) {
	directory := t.TempDir()
	flags := ConnectionFlags{
		Relay: []string{"relay.example"},
		CA:    filepath.Join(directory, "ca.crt"), Cert: filepath.Join(directory, "a.crt"), Key: filepath.Join(directory, "a.key"),
	}
	renewCertificates := func() (keyPEM []byte) {
		authority, err := identity.CreateAuthority(time.Hour)
		require.NoError(t, err)
		keyPair, err := authority.IssueRelay("a", nil, time.Hour)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(flags.CA, authority.KeyPair.CertificatePEM, 0o600))
		require.NoError(t, os.WriteFile(flags.Cert, keyPair.CertificatePEM, 0o600))
		return keyPair.KeyPEM
	}
	require.NoError(t, os.WriteFile(flags.Key, renewCertificates(), 0o600))
	var log bytes.Buffer
	getTLS, err := flags.newTLSLoader(slog.New(slog.NewTextHandler(&log, nil)))
	require.NoError(t, err)
	first := getTLS()

	keyPEM := renewCertificates()
	for range 2 {
		assert.Same(t, first, getTLS(), "the key does not match yet")
	}
	assert.Equal(t, 1, strings.Count(log.String(), "reloading the credentials failed"))

	require.NoError(t, os.WriteFile(flags.Key, keyPEM, 0o600))
	renewed := getTLS()
	assert.False(t, renewed.Certificates[0].Leaf.Equal(first.Certificates[0].Leaf))
	assert.False(t, renewed.RootCAs.Equal(first.RootCAs))
}
