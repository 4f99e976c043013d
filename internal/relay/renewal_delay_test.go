package relay

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/identity"
)

func TestLinkIsRenewedBeforeTheIssuerOfItsReplacedCertificateExpires(t *testing.T) {
	const issuerLifetime, leafLifetime = 10 * time.Hour, 100 * time.Hour
	authority, err := identity.CreateAuthority(leafLifetime)
	require.NoError(t, err)
	nextAuthority, err := identity.CreateAuthority(leafLifetime)
	require.NoError(t, err)
	issuer, err := authority.KeyPair.ParseCertificate()
	require.NoError(t, err)
	issuer.Leaf.NotAfter = time.Now().Add(issuerLifetime)
	expiringDER, err := x509.CreateCertificate(rand.Reader, issuer.Leaf, issuer.Leaf, issuer.Leaf.PublicKey, issuer.PrivateKey)
	require.NoError(t, err)
	expiringPEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: expiringDER})
	issueCredentials := func(signer *identity.Authority, rootsPEM []byte) *identity.Credentials {
		keyPair, err := signer.IssueRelay("a", nil, leafLifetime)
		require.NoError(t, err)
		credentials, err := identity.ParseCredentials(rootsPEM, keyPair)
		require.NoError(t, err)
		return credentials
	}

	presented := issueCredentials(authority, expiringPEM)
	delay := getRenewalDelay(presented, issueCredentials(nextAuthority, slices.Concat(expiringPEM, nextAuthority.KeyPair.CertificatePEM)))
	assert.Less(t, delay, issuerLifetime)
	assert.Greater(t, delay, issuerLifetime-2*maxRenewalLead)
	assert.Greater(t, getRenewalDelay(presented, issueCredentials(authority, authority.KeyPair.CertificatePEM)), issuerLifetime, "the issuer was renewed")
	assert.Greater(t, getRenewalDelay(presented, presented), issuerLifetime, "no certificate was replaced")
}
