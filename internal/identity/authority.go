package identity

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"path/filepath"
	"strings"
	"time"
)

// clockSkewAllowance backdates certificates, for hosts whose clocks are behind.
const clockSkewAllowance = time.Hour

// Authority is a mesh's certificate authority. It is safe for concurrent use.
type Authority struct {
	// KeyPair holds the certificate that relays trust, and the signing key.
	KeyPair KeyPair
	signer  tls.Certificate
}

// CreateAuthority returns a new self-signed authority that is valid for lifetime.
func CreateAuthority(lifetime time.Duration) (*Authority, error) {
	keyPair, err := createKeyPair(&x509.Certificate{
		// The random suffix tells two authorities apart during a rotation.
		Subject:        pkix.Name{CommonName: "relaymesh CA " + rand.Text()[:8]},
		KeyUsage:       x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
		IsCA:           true,
		MaxPathLenZero: true,
	}, lifetime, nil)
	if err != nil {
		return nil, err
	}
	return ParseAuthority(keyPair)
}

// LoadAuthority reads the authority from ca.crt and ca.key in directory.
func LoadAuthority(directory string) (*Authority, error) {
	keyPair, err := ReadKeyPair(filepath.Join(directory, "ca.crt"), filepath.Join(directory, "ca.key"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: create a CA with `relaymesh cert ca`, and pass its directory as --ca-directory", err)
	}
	if err != nil {
		return nil, err
	}
	return ParseAuthority(keyPair)
}

// ParseAuthority returns the authority that keyPair holds.
func ParseAuthority(keyPair KeyPair) (*Authority, error) {
	signer, err := keyPair.ParseCertificate()
	if err != nil {
		return nil, fmt.Errorf("CA certificate and key: %w", err)
	}
	if !signer.Leaf.IsCA {
		return nil, fmt.Errorf("certificate %q is not a CA certificate", signer.Leaf.Subject.CommonName)
	}
	if time.Now().After(signer.Leaf.NotAfter) {
		return nil, fmt.Errorf("CA certificate expired at %s", signer.Leaf.NotAfter.Format(time.RFC3339))
	}
	return &Authority{KeyPair: keyPair, signer: signer}, nil
}

// IssueRelay returns a certificate for the relay called name. hosts are the DNS
// names and IP addresses by which clients verify the relay; peers need none.
func (a *Authority) IssueRelay(name string, hosts []string, lifetime time.Duration) (KeyPair, error) {
	template, err := buildRelayTemplate(name, hosts)
	if err != nil {
		return KeyPair{}, err
	}
	keyPair, err := createKeyPair(template, lifetime, &a.signer)
	if err != nil {
		return KeyPair{}, err
	}
	secretPEM, err := a.encodeRelaySecret(name)
	keyPair.KeyPEM = append(keyPair.KeyPEM, secretPEM...)
	return keyPair, err
}

// IssueClient returns a certificate that carries client's grant.
func (a *Authority) IssueClient(client Client, lifetime time.Duration) (KeyPair, error) {
	if err := ValidateName(client.Name); err != nil {
		return KeyPair{}, err
	}
	if len(client.Grant.Put)+len(client.Grant.Get) == 0 {
		return KeyPair{}, errors.New(`the grant allows nothing: give at least one put or get prefix ("" for everything below the root)`)
	}
	return createKeyPair(&x509.Certificate{
		Subject:     pkix.Name{CommonName: client.Name},
		URIs:        []*url.URL{buildClientURI(client)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}, lifetime, &a.signer)
}

func buildRelayTemplate(name string, hosts []string) (*x509.Certificate, error) {
	if err := ValidateName(name); err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name},
		URIs:        []*url.URL{buildRelayURI(name)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
			continue
		}
		for label := range strings.SplitSeq(strings.TrimPrefix(host, "*."), ".") {
			if ValidateName(label) != nil {
				return nil, fmt.Errorf("host %q is neither an IP address nor a DNS name (give no scheme or port)", host)
			}
		}
		template.DNSNames = append(template.DNSNames, host)
	}
	return template, nil
}

// createKeyPair generates an ECDSA P-256 key, which browsers and rustls accept,
// and certifies it. A nil signer makes the certificate self-signed.
func createKeyPair(template *x509.Certificate, lifetime time.Duration, signer *tls.Certificate) (KeyPair, error) {
	if lifetime <= 0 {
		return KeyPair{}, fmt.Errorf("certificate lifetime is %s, expected a positive duration", lifetime)
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, err
	}
	template.BasicConstraintsValid = true
	template.NotBefore = time.Now().Add(-clockSkewAllowance)
	template.NotAfter = time.Now().Add(lifetime)
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	} else if template.NotAfter.After(signer.Leaf.NotAfter) {
		// The certificate stops working with its CA, so it states that time.
		template.NotAfter = signer.Leaf.NotAfter
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, &key.PublicKey, signer.PrivateKey)
	if err != nil {
		return KeyPair{}, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return KeyPair{}, err
	}
	return KeyPair{
		CertificatePEM: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		KeyPEM:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}, nil
}
