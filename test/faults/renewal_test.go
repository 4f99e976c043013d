//go:build linux

package faults_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
)

// checkClientResetAfterRenewal restarts a crashed relay with a new key, and returns an error unless its client gets a stateless reset.
func checkClientResetAfterRenewal(t *testing.T, replacesAuthority, isReloaded bool) error {
	directory := t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	var authority *identity.Authority
	issueCertificate := func() {
		var err error
		if authority == nil || replacesAuthority {
			authority, err = identity.CreateAuthority(time.Hour)
			require.NoError(t, err)
		}
		keyPair, err := authority.IssueRelay("a", nil, time.Hour)
		require.NoError(t, err)
		for name, content := range map[string][]byte{"ca.crt": authority.KeyPair.CertificatePEM, "a.crt": keyPair.CertificatePEM, "a.key": keyPair.KeyPEM} {
			require.NoError(t, os.WriteFile(getPath(name), content, 0o600))
		}
	}
	issueCertificate()
	flags := []string{"--tls-ca", getPath("ca.crt"), "--tls-cert", getPath("a.crt"), "--tls-key", getPath("a.key"), "--anonymous-get", "live"}
	relay := startRelay(t, "a", flags...)
	options := clientquic.DialOptions{TLS: unverifiedTLS, KeepAlivePeriod: 100 * time.Millisecond, IdleTimeout: 5 * time.Second}
	session, err := clientquic.Dial(t.Context(), "https://"+relay.clientAddress, options)
	require.NoError(t, err)

	issueCertificate()
	if isReloaded {
		require.NoError(t, relay.Signal(syscall.SIGHUP))
		relay.WaitForLog(t, "configuration reloaded")
		_, err = session.(transport.ClientSession).Ping(t.Context()) // The new connection IDs precede its answer.
		require.NoError(t, err)
	}
	relay.stopProcess(t, syscall.SIGKILL)
	relay.startProcess(t)
	<-session.Context().Done()
	if cause := context.Cause(session.Context()); !errors.As(cause, new(*quic.StatelessResetError)) {
		return fmt.Errorf("the session ended without a stateless reset: %w", cause)
	}
	return nil
}

func TestCrashAfterARenewalResetsClients(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkClientResetAfterRenewal(t, false, false))
}

func TestCrashAfterAReloadWithAnotherAuthorityResetsClients(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkClientResetAfterRenewal(t, true, true))
}

func TestCrashAfterARenewalByAnotherAuthorityResetsClients(t *testing.T) {
	t.Parallel()
	testsupport.ExpectFailure(t, checkClientResetAfterRenewal(t, true, false))
}
