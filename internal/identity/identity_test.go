package identity

import (
	"bytes"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func createTestAuthority(t *testing.T) *Authority {
	authority, err := CreateAuthority(24 * time.Hour)
	require.NoError(t, err)
	return authority
}

func issueCredentials(t *testing.T, authority *Authority, name string) *Credentials {
	keyPair, err := authority.IssueRelay(name, []string{"relay.example.com", "192.0.2.1"}, time.Hour)
	require.NoError(t, err)
	credentials, err := ParseCredentials(authority.KeyPair.CertificatePEM, keyPair)
	require.NoError(t, err)
	return credentials
}

func getChain(credentials *Credentials) []*x509.Certificate {
	return []*x509.Certificate{credentials.Certificate.Leaf}
}

func TestDeriveRelayIDIsFixedAndInRange(t *testing.T) {
	// SHA-256("abc") starts with these 8 bytes (FIPS 180-4).
	require.Equal(t, uint64(1<<32+0xba7816bf8f01cfea%(1<<52-1<<32)), DeriveRelayID("abc"))
	seenIDs := map[uint64]bool{}
	for index := range 10_000 {
		id := DeriveRelayID(fmt.Sprint("relay-", index))
		require.True(t, id >= MinRelayID && id < RelayIDLimit && !seenIDs[id])
		seenIDs[id] = true
	}
}

func TestValidateName(t *testing.T) {
	for _, name := range []string{"a", "0", "FRA-1.eu_west", strings.Repeat("a", MaxNameBytes)} {
		require.NoError(t, ValidateName(name))
	}
	for _, name := range []string{"", "-a", "..", "a/b", "a b", "a\n", "é", strings.Repeat("a", MaxNameBytes+1)} {
		require.ErrorContains(t, ValidateName(name), fmt.Sprintf("%q", name))
	}
}

func TestVerifyPeerAcceptsOnlyUnexpiredRelaysOfTheAuthority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := createTestAuthority(t)
		local, peer := issueCredentials(t, authority, "local"), issueCredentials(t, authority, "peer")
		name, err := local.VerifyPeer(getChain(peer))
		require.NoError(t, err)
		require.Equal(t, "peer", name)
		require.NoError(t, peer.Certificate.Leaf.VerifyHostname("relay.example.com"))
		require.NoError(t, peer.Certificate.Leaf.VerifyHostname("192.0.2.1"))

		_, err = local.VerifyPeer(getChain(issueCredentials(t, createTestAuthority(t), "foreign")))
		require.ErrorContains(t, err, "unknown authority")
		_, err = local.VerifyPeer(nil)
		require.ErrorContains(t, err, "no certificate")
		_, _, err = local.VerifyClient(getChain(peer))
		require.ErrorContains(t, err, "not a client certificate")
		time.Sleep(2 * time.Hour)
		_, err = local.VerifyPeer(getChain(peer))
		require.ErrorContains(t, err, "expired")
	})
}

func TestClientCertificateCarriesGrantAndIsNeverAPeer(t *testing.T) {
	authority := createTestAuthority(t)
	relay := issueCredentials(t, authority, "relay")
	devRelay, err := GenerateDevCredentials("dev")
	require.NoError(t, err)
	for _, grant := range []Grant{{Root: "tenant/é &put=", Put: []string{"a?b", "c#d"}, Get: []string{"e"}}, {Get: []string{""}}} {
		expected := Client{Name: "studio", Grant: grant}
		keyPair, err := authority.IssueClient(expected, time.Hour)
		require.NoError(t, err)
		certificate, err := keyPair.ParseCertificate()
		require.NoError(t, err)
		chain := []*x509.Certificate{certificate.Leaf}

		actual, expiry, err := relay.VerifyClient(chain)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.Equal(t, certificate.Leaf.NotAfter, expiry)
		for _, credentials := range []*Credentials{relay, devRelay} {
			_, err = credentials.VerifyPeer(chain)
			require.ErrorContains(t, err, "not a relay certificate")
		}
		for _, credentials := range []*Credentials{issueCredentials(t, createTestAuthority(t), "foreign"), devRelay} {
			_, _, err = credentials.VerifyClient(chain)
			require.ErrorContains(t, err, `certificate of client "studio"`)
		}
	}
}

func TestIssueRefusesInvalidInput(t *testing.T) {
	authority := createTestAuthority(t)
	_, err := authority.IssueRelay("relay", []string{"example.com:443"}, time.Hour)
	require.ErrorContains(t, err, `host "example.com:443"`)
	_, err = authority.IssueRelay("relay", nil, 0)
	require.ErrorContains(t, err, "lifetime")
	_, err = authority.IssueClient(Client{Name: "studio"}, time.Hour)
	require.ErrorContains(t, err, "allows nothing")
	keyPair, err := authority.IssueRelay("relay", nil, time.Hour)
	require.NoError(t, err)
	_, err = ParseAuthority(keyPair)
	require.ErrorContains(t, err, "not a CA certificate")
}

func TestDevCredentialsCanBePinnedAndAcceptAnyIssuer(t *testing.T) {
	credentials, err := GenerateDevCredentials("dev")
	require.NoError(t, err)
	leaf := credentials.Certificate.Leaf
	require.Less(t, leaf.NotAfter.Sub(leaf.NotBefore), 14*24*time.Hour)
	require.Equal(t, x509.ECDSAWithSHA256, leaf.SignatureAlgorithm)
	name, err := credentials.VerifyPeer(getChain(issueCredentials(t, createTestAuthority(t), "peer")))
	require.NoError(t, err)
	require.Equal(t, "peer", name)
}

func TestFilesAreWrittenOnceAndLoadWithByteOrderMarkAndCRLF(t *testing.T) {
	directory := t.TempDir()
	files := Files{CA: filepath.Join(directory, "ca.crt"), Certificate: filepath.Join(directory, "a.crt"), Key: filepath.Join(directory, "a.key")}
	_, err := LoadCredentials(files)
	require.ErrorIs(t, err, os.ErrNotExist)
	_, err = LoadAuthority(directory)
	require.ErrorContains(t, err, "relaymesh cert ca")

	authority := createTestAuthority(t)
	windowsPEM := append([]byte("\uFEFF"), bytes.ReplaceAll(authority.KeyPair.CertificatePEM, []byte("\n"), []byte("\r\n"))...)
	require.NoError(t, os.WriteFile(files.CA, windowsPEM, 0o644))
	keyPair, err := authority.IssueRelay("a", nil, time.Hour)
	require.NoError(t, err)
	require.NoError(t, keyPair.WriteFiles(files.Certificate, files.Key))
	keyInfo, err := os.Stat(files.Key)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), keyInfo.Mode())
	require.ErrorIs(t, authority.KeyPair.WriteFiles(files.Certificate, files.Key), os.ErrExist)
	require.ErrorIs(t, authority.KeyPair.WriteFiles(files.Certificate, files.Key+".new"), os.ErrExist)
	require.NoFileExists(t, files.Key+".new")

	credentials, err := LoadCredentials(files)
	require.NoError(t, err)
	require.Equal(t, "a", credentials.Name)
}

func TestDeriveSecretDependsOnKeyAndPurpose(t *testing.T) {
	authority := createTestAuthority(t)
	deriveSecret := func(credentials *Credentials, purpose string) [32]byte {
		secret, err := credentials.DeriveSecret(purpose)
		require.NoError(t, err)
		return secret
	}
	credentials := issueCredentials(t, authority, "a")
	require.Equal(t, deriveSecret(credentials, "reset"), deriveSecret(credentials, "reset"))
	require.NotEqual(t, deriveSecret(credentials, "reset"), deriveSecret(credentials, "token"))
	require.NotEqual(t, deriveSecret(credentials, "reset"), deriveSecret(issueCredentials(t, authority, "a"), "reset"))
}

func TestStoreRefusesAnotherName(t *testing.T) {
	authority := createTestAuthority(t)
	store := NewStore(issueCredentials(t, authority, "a"))
	renewed := issueCredentials(t, authority, "a")
	require.NoError(t, store.ReplaceCredentials(renewed))
	require.ErrorContains(t, store.ReplaceCredentials(issueCredentials(t, authority, "b")), `"b", expected "a"`)
	require.Same(t, renewed, store.GetCredentials())
}
