package identity

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/textfile"
)

// devLifetime keeps a development certificate, backdating included, below the
// 14 days up to which browsers accept a certificate by its hash.
const devLifetime = 13 * 24 * time.Hour

// Credentials are a relay's certificate and the authorities that it trusts.
// They are immutable.
type Credentials struct {
	// Name is the relay name in the certificate.
	Name string
	// Certificate has Leaf set.
	Certificate tls.Certificate
	// Expiry is when Certificate expires, or its CA if that is earlier.
	Expiry      time.Time
	roots       *x509.CertPool // Nil for development credentials.
	deniedPeers []string
	relaySecret []byte // Nil if the key file has none.
}

// Files are the paths of a relay's PEM files. CA may hold several certificates.
type Files struct {
	CA          string
	Certificate string
	Key         string
}

// LoadCredentials reads files and calls ParseCredentials.
func LoadCredentials(files Files) (*Credentials, error) {
	authorityPEM, err := textfile.ReadFile(files.CA)
	if err != nil {
		return nil, err
	}
	keyPair, err := ReadKeyPair(files.Certificate, files.Key)
	if err != nil {
		return nil, err
	}
	credentials, err := ParseCredentials(authorityPEM, keyPair)
	if err != nil {
		return nil, fmt.Errorf("CA %q, certificate %q, key %q: %w", files.CA, files.Certificate, files.Key, err)
	}
	return credentials, nil
}

// ParseCredentials returns the credentials of the relay that holds keyPair. It
// fails if a peer that trusts authorityPEM would refuse the certificate.
func ParseCredentials(authorityPEM []byte, keyPair KeyPair) (*Credentials, error) {
	roots, err := ParseAuthorities(authorityPEM)
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{roots: roots, relaySecret: parseRelaySecret(keyPair.KeyPEM)}
	if credentials.Certificate, err = keyPair.ParseCertificate(); err != nil {
		return nil, err
	}
	chain := make([]*x509.Certificate, len(credentials.Certificate.Certificate))
	for index, certificateDER := range credentials.Certificate.Certificate {
		if chain[index], err = x509.ParseCertificate(certificateDER); err != nil {
			return nil, err
		}
	}
	if credentials.Name, credentials.Expiry, err = credentials.verifyPeer(chain); err != nil {
		return nil, err
	}
	// x509 accepts a leaf that is among the roots, but no peer's certificate can chain to it.
	leafOnly := x509.NewCertPool()
	if leafOnly.AddCert(chain[0]); credentials.roots.Equal(leafOnly) && !bytes.Equal(chain[0].RawIssuer, chain[0].RawSubject) {
		return nil, fmt.Errorf("the CA file holds only the certificate of relay %q, expected that of its issuer %q", credentials.Name, chain[0].Issuer.CommonName)
	}
	return credentials, nil
}

// GenerateDevCredentials returns throw-away credentials: a self-signed
// certificate for the loopback addresses that a browser can pin. They accept a
// relay certificate of any issuer, so they authenticate nobody.
func GenerateDevCredentials(name string) (*Credentials, error) {
	template, err := buildRelayTemplate(name, []string{"localhost", "127.0.0.1", "::1"})
	if err != nil {
		return nil, err
	}
	keyPair, err := createKeyPair(template, devLifetime, nil)
	if err != nil {
		return nil, err
	}
	certificate, err := keyPair.ParseCertificate()
	if err != nil {
		return nil, err
	}
	return &Credentials{Name: name, Certificate: certificate, Expiry: certificate.Leaf.NotAfter}, nil
}

// IsDev reports whether these are development credentials.
func (c *Credentials) IsDev() bool { return c.roots == nil }

// DenyPeers returns a copy of c that refuses the relays called names, and no others.
func (c *Credentials) DenyPeers(names []string) *Credentials {
	credentials := *c
	credentials.deniedPeers = names
	return &credentials
}

// VerifyPeer checks the chain that a peer presented, leaf first, and returns the
// peer's relay name. It refuses every client certificate.
func (c *Credentials) VerifyPeer(chain []*x509.Certificate) (string, error) {
	name, _, err := c.verifyPeer(chain)
	return name, err
}

// GetPeerExpiry returns the last time at which VerifyPeer accepts chain, or its error.
// That time is zero for development credentials, which ignore it.
func (c *Credentials) GetPeerExpiry(chain []*x509.Certificate) (time.Time, error) {
	_, expiry, err := c.verifyPeer(chain)
	return expiry, err
}

func (c *Credentials) verifyPeer(chain []*x509.Certificate) (name string, expiry time.Time, err error) {
	if len(chain) == 0 {
		return "", expiry, errors.New("the peer presented no certificate")
	}
	switch name, err = ParseRelayName(chain[0]); {
	case err != nil:
	case slices.Contains(c.deniedPeers, name):
		err = fmt.Errorf("relay %q is listed in deny-peer", name)
	case !c.IsDev():
		if expiry, err = c.verifyChain(chain, x509.ExtKeyUsageServerAuth); err != nil {
			err = fmt.Errorf("certificate of relay %q: %w", name, err)
		}
	}
	return name, expiry, err
}

// VerifyClient checks the chain that a client presented, leaf first, and returns the last time
// at which it is valid. Development credentials have no CA and refuse every client certificate.
func (c *Credentials) VerifyClient(chain []*x509.Certificate) (client Client, expiry time.Time, err error) {
	if len(chain) == 0 {
		return Client{}, expiry, errors.New("the client presented no certificate")
	}
	if client, err = parseClient(chain[0]); err != nil {
		return Client{}, expiry, err
	}
	if c.IsDev() {
		return Client{}, expiry, fmt.Errorf("certificate of client %q: development credentials have no CA to verify it", client.Name)
	}
	if expiry, err = c.verifyChain(chain, x509.ExtKeyUsageClientAuth); err != nil {
		return Client{}, expiry, fmt.Errorf("certificate of client %q: %w", client.Name, err)
	}
	return client, expiry, nil
}

// verifyChain returns the last time at which some path from the leaf to a CA is valid.
func (c *Credentials) verifyChain(chain []*x509.Certificate, usage x509.ExtKeyUsage) (expiry time.Time, err error) {
	options := x509.VerifyOptions{Roots: c.roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	paths, err := chain[0].Verify(options)
	for _, path := range paths {
		first := slices.MinFunc(path, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if first.NotAfter.After(expiry) {
			expiry = first.NotAfter
		}
	}
	return expiry, err
}

// DeriveSecret returns a secret for purpose that survives restarts, because it
// depends only on the private key and the name. Development keys do not survive
// a restart, so their secrets depend on the name alone and are not confidential.
func (c *Credentials) DeriveSecret(purpose string) ([32]byte, error) {
	keyMaterial := []byte("relaymesh development credentials")
	if !c.IsDev() {
		var err error
		if keyMaterial, err = x509.MarshalPKCS8PrivateKey(c.Certificate.PrivateKey); err != nil {
			return [32]byte{}, err
		}
	}
	return expandSecret(keyMaterial, c.Name, purpose)
}
