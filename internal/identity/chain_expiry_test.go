package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestChainExpiryIsThatOfTheBestPath(t *testing.T) {
	now := time.Now().Truncate(time.Second)
	deriveKey := func(name string) ed25519.PrivateKey {
		seed := sha256.Sum256([]byte(name))
		return ed25519.NewKeyFromSeed(seed[:])
	}
	issueCertificate := func(subject, issuer string, lifetimeHours time.Duration) []byte {
		template := &x509.Certificate{
			Subject: pkix.Name{CommonName: subject}, IsCA: subject != "leaf", BasicConstraintsValid: true,
			NotBefore: now.AddDate(-1, 0, 0), NotAfter: now.Add(lifetimeHours * time.Hour),
		}
		parent := &x509.Certificate{Subject: pkix.Name{CommonName: issuer}}
		encoded, err := x509.CreateCertificate(rand.Reader, template, parent, deriveKey(subject).Public(), deriveKey(issuer))
		require.NoError(t, err)
		return encoded
	}
	root, err := x509.ParseCertificate(issueCertificate("root", "root", 1000))
	require.NoError(t, err)
	roots := x509.NewCertPool()
	roots.AddCert(root)
	for name, test := range map[string]struct {
		issuers       [][]byte
		expectedHours time.Duration
	}{
		"leaf alone":           {nil, 90},
		"leaf first":           {[][]byte{issueCertificate("a", "root", 100)}, 90},
		"intermediate first":   {[][]byte{issueCertificate("a", "root", 10)}, 10},
		"expired intermediate": {[][]byte{issueCertificate("a", "root", -1)}, -1},
		"renewed intermediate": {[][]byte{issueCertificate("a", "root", -1), issueCertificate("a", "root", 50)}, 50},
		"expired cross-sign":   {[][]byte{issueCertificate("a", "root", 100), issueCertificate("root", "old root", -1)}, 90},
		"unrelated":            {[][]byte{issueCertificate("b", "root", 1)}, 90},
		"private CA, unordered": {
			[][]byte{issueCertificate("private", "private", 500), issueCertificate("b", "private", 5), issueCertificate("a", "b", 10)}, 5,
		},
	} {
		actual, err := GetChainExpiry(tls.Certificate{Certificate: append([][]byte{issueCertificate("leaf", "a", 90)}, test.issuers...)}, roots)
		require.NoError(t, err)
		assert.Equal(t, test.expectedHours*time.Hour, actual.Sub(now), name)
	}
}
