package config_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/textfile"
)

func TestLoadKeyMaterialVerifiesExampleConfiguration(t *testing.T) {
	example, err := textfile.ReadFile("../../deploy/relay.toml")
	require.NoError(t, err)
	_, err = loadFile(t, string(example))
	require.ErrorContains(t, err, "tls-ca: open ca.crt")

	authority, err := identity.CreateAuthority(time.Hour)
	require.NoError(t, err)
	require.NoError(t, authority.KeyPair.WriteFiles("ca.crt", "ca.key"))
	keyPair, err := authority.IssueRelay("fra-1", nil, time.Hour)
	require.NoError(t, err)
	require.NoError(t, keyPair.WriteFiles("fra-1.crt", "fra-1.key"))
	loadKeyMaterial := func(arguments ...string) (config.KeyMaterial, error) {
		settings, err := parseFlags(t, append(arguments, "--config", "relay.toml")...).LoadSettings()
		require.NoError(t, err)
		return config.LoadKeyMaterial(settings, nil)
	}

	keys, err := loadKeyMaterial()
	require.NoError(t, err)
	assert.Equal(t, "fra-1", keys.ClientCertificate.Leaf.Subject.CommonName)
	assert.Zero(t, keys.Policy.IsDev)
	require.NoError(t, os.WriteFile("windows.crt", append([]byte("\uFEFF"), keyPair.CertificatePEM...), 0o600))
	_, err = loadKeyMaterial("--public-cert", "windows.crt", "--public-key", "fra-1.key")
	assert.NoError(t, err)
	for expected, arguments := range map[string][]string{
		`tls-cert: fra-1.crt is the certificate of relay "fra-1", but name is "ams-1"`: {"--name", "ams-1"},

		"tls-ca, tls-cert, tls-key: ":                 {"--tls-key", "ca.key"},
		"public-cert, public-key: ":                   {"--public-cert", "fra-1.crt", "--public-key", "ca.key"},
		`holds only the certificate of relay "fra-1"`: {"--tls-ca", "fra-1.crt"},
		"token-key: ": {"--token-key", "ca.crt"},
	} {
		_, err := loadKeyMaterial(arguments...)
		assert.ErrorContains(t, err, expected)
	}
}

func TestLoadKeyMaterialKeepsDevCredentialsOnReload(t *testing.T) {
	initial, err := config.LoadKeyMaterial(newDevSettings(), nil)
	require.NoError(t, err)
	reloaded, err := config.LoadKeyMaterial(newDevSettings(), initial.Credentials)
	require.NoError(t, err)
	assert.Same(t, initial.Credentials.Certificate.Leaf, reloaded.Credentials.Certificate.Leaf)
}
