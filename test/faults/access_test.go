//go:build linux

package faults_test

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	"github.com/relaymesh/relaymesh/internal/wait"
)

// securedRelay is a relay with a CA and a configuration file.
type securedRelay struct {
	*relayProcess
	directory string
	authority *identity.Authority
}

func startSecuredRelay(t *testing.T, arguments ...string) *securedRelay {
	authority, err := identity.CreateAuthority(24 * time.Hour)
	require.NoError(t, err)
	keyPair, err := authority.IssueRelay("a", nil, time.Hour)
	require.NoError(t, err)
	r := &securedRelay{directory: t.TempDir(), authority: authority}
	for flag, content := range map[string][]byte{"config": nil, "tls-ca": authority.KeyPair.CertificatePEM, "tls-cert": keyPair.CertificatePEM, "tls-key": keyPair.KeyPEM} {
		arguments = append(arguments, "--"+flag, r.writeFile(t, flag, content))
	}
	r.relayProcess = startRelay(t, "a", arguments...)
	return r
}

func (r *securedRelay) writeFile(t *testing.T, flag string, content []byte) (path string) {
	path = filepath.Join(r.directory, flag)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func (r *securedRelay) reloadFile(t *testing.T, flag string, content []byte) {
	r.writeFile(t, flag, content)
	require.NoError(t, r.Signal(syscall.SIGHUP))
}

// reissueAuthority reloads a certificate of the CA with the same key and another expiry.
func (r *securedRelay) reissueAuthority(t *testing.T, expiry time.Time) {
	original, err := r.authority.KeyPair.ParseCertificate()
	require.NoError(t, err)
	original.Leaf.NotAfter = expiry
	encoded, err := x509.CreateCertificate(rand.Reader, original.Leaf, original.Leaf, original.Leaf.PublicKey, original.PrivateKey)
	require.NoError(t, err)
	r.reloadFile(t, "tls-ca", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}))
}

// dialCamera returns an accepted session of the client "camera".
func (r *securedRelay) dialCamera(t *testing.T) transport.Session {
	keyPair, err := r.authority.IssueClient(identity.Client{Name: "camera", Grant: identity.Grant{Put: []string{""}}}, time.Hour)
	require.NoError(t, err)
	certificate, err := keyPair.ParseCertificate()
	require.NoError(t, err)
	tlsConfig := unverifiedTLS.Clone()
	tlsConfig.Certificates = []tls.Certificate{certificate}
	session, err := clientquic.Dial(t.Context(), r.clientAddress, clientquic.DialOptions{TLS: tlsConfig})
	require.NoError(t, err)
	t.Cleanup(func() { session.Close(transport.CodeCancelled, "") })
	_, err = session.AcceptStream(t.Context())
	require.NoError(t, err)
	return session
}

func TestDrainingRelayAppliesARevocation(t *testing.T) {
	t.Parallel()
	relay := startSecuredRelay(t, "--drain-timeout", "5m")
	session := relay.dialCamera(t)
	require.NoError(t, relay.Signal(syscall.SIGTERM))
	relay.WaitForLog(t, "draining")
	relay.reloadFile(t, "config", []byte(`deny-client = ["camera"]`))
	wait.Sleep(session.Context(), setupTimeout)
	assert.ErrorContains(t, context.Cause(session.Context()), "deny-client")
}

func TestSessionExpiresWithTheReloadedCA(t *testing.T) {
	t.Parallel()
	relay := startSecuredRelay(t)
	firstExpiry := time.Now().Add(5 * time.Second)
	relay.reissueAuthority(t, firstExpiry)
	relay.WaitForLog(t, "configuration reloaded")
	session := relay.dialCamera(t)
	relay.reissueAuthority(t, time.Now().Add(time.Hour))
	wait.Sleep(session.Context(), time.Until(firstExpiry)+time.Second)
	require.NoError(t, context.Cause(session.Context()), "after an extension")

	relay.reissueAuthority(t, time.Now().Add(4*time.Second))
	wait.Sleep(session.Context(), setupTimeout)
	assert.ErrorContains(t, context.Cause(session.Context()), "expired", "after a reduction")
}

func TestMalformedTokenDoesNotGetTheAnonymousGrant(t *testing.T) {
	t.Parallel()
	relay := startSecuredRelay(t, "--anonymous-get", "public")
	dialSession(t, "https://"+relay.clientAddress+"/?v=2", nil)
	for _, query := range []string{"jwt=invalid;v=2", "v=2;jwt=invalid", "jwt=invalid%zz", "jwt=&jwt=invalid"} {
		_, err := clientquic.Dial(t.Context(), "https://"+relay.clientAddress+"/?"+query, clientquic.DialOptions{TLS: unverifiedTLS})
		assert.ErrorContains(t, err, "401", query)
	}
}

func TestSessionListHasATokenThatExpiresAtTheEndOfTheYear9999(t *testing.T) {
	t.Parallel()
	key, err := auth.GenerateKey("HS256")
	require.NoError(t, err)
	expiry := time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
	token, err := auth.IssueToken(key, auth.Grant{Get: []string{""}, Expiry: expiry}, "", "", time.Now())
	require.NoError(t, err)
	encodedKey, err := key.MarshalJSON()
	require.NoError(t, err)
	keyPath := filepath.Join(t.TempDir(), "token.jwk")
	require.NoError(t, os.WriteFile(keyPath, encodedKey, 0o600))
	relay := newRelay("a", "--token-key", keyPath)
	relay.environment = []string{"TZ=Europe/Berlin"}
	relay.startProcess(t)
	dialSession(t, "https://"+relay.clientAddress+"/?jwt="+token, nil)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		list, err := relay.admin.ListSessions(t.Context(), admin.SessionQuery{Limit: 1})
		require.NoError(collect, err)
		require.Len(collect, list.Sessions, 1)
		assert.Equal(collect, expiry, list.Sessions[0].Expiry)
	}, setupTimeout, pollInterval)
}

func TestSubscribeFailsAfterItsGrantHasBeenNarrowed(t *testing.T) {
	t.Parallel()
	for name, narrowGrant := range map[string]func(*testing.T, *securedRelay){
		"reload": func(t *testing.T, relay *securedRelay) { relay.reloadFile(t, "config", nil) },
		"restart while the name is live": func(t *testing.T, relay *securedRelay) {
			require.NoError(t, dialClient(t, relay.clientAddress).Publish(func(ctx context.Context, _ client.TrackWriter) error {
				<-ctx.Done()
				return ctx.Err()
			}, "live/a"))
			time.Sleep(time.Second)
			relay.stopProcess(t, syscall.SIGKILL)
			relay.writeFile(t, "config", nil)
			relay.startProcess(t)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relay := startSecuredRelay(t, "--anonymous-put", "live")
			relay.reloadFile(t, "config", []byte(`anonymous-get = ["live"]`))
			relay.WaitForLog(t, "configuration reloaded")
			ctx, cancel := context.WithTimeout(t.Context(), setupTimeout)
			defer cancel()
			viewer, result := dialClient(t, relay.clientAddress), make(chan error, 1)
			go func() { result <- viewer.Subscribe(ctx, "live/a", "data", func(client.Frame) {}) }()
			time.Sleep(2 * time.Second) // The grant of the first session has been checked.
			require.Empty(t, result)
			narrowGrant(t, relay)
			assert.ErrorIs(t, <-result, client.ErrUnauthorized)
		})
	}
}
