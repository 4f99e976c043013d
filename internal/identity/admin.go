package identity

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net/url"
	"time"
)

// roleAdmin is that of relaymesh://admin/NAME, whose holder may use the admin server of every relay.
const roleAdmin = "admin"

// IssueAdmin returns a certificate for the admin servers.
func (a *Authority) IssueAdmin(name string, lifetime time.Duration) (KeyPair, error) {
	if err := ValidateName(name); err != nil {
		return KeyPair{}, err
	}
	return createKeyPair(&x509.Certificate{
		Subject:     pkix.Name{CommonName: name},
		URIs:        []*url.URL{{Scheme: subjectScheme, Host: roleAdmin, Path: "/" + name}},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}, lifetime, &a.signer)
}

// VerifyAdmin checks the chain that a client of the admin server presented, leaf first, and returns the holder's name.
func (c *Credentials) VerifyAdmin(chain []*x509.Certificate) (string, error) {
	if len(chain) == 0 || c.IsDev() {
		return "", errors.New("expected a client certificate, and a tls-ca to verify it")
	}
	name, _, err := parseSubject(chain[0], roleAdmin)
	if err != nil {
		return "", err
	}
	if _, err := c.verifyChain(chain, x509.ExtKeyUsageClientAuth); err != nil {
		return "", fmt.Errorf("certificate of admin %q: %w", name, err)
	}
	return name, nil
}

// GetRoots returns the CAs, which must not be modified, or nil for development credentials.
func (c *Credentials) GetRoots() *x509.CertPool { return c.roots }
