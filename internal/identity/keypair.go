package identity

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"

	"github.com/relaymesh/relaymesh/internal/textfile"
)

// KeyPair is a certificate and its private key, both in PEM.
type KeyPair struct {
	CertificatePEM []byte
	KeyPEM         []byte
}

// ReadKeyPair reads a certificate file and its key file.
func ReadKeyPair(certificatePath, keyPath string) (KeyPair, error) {
	certificatePEM, err := textfile.ReadFile(certificatePath)
	if err != nil {
		return KeyPair{}, err
	}
	keyPEM, err := textfile.ReadFile(keyPath)
	return KeyPair{CertificatePEM: certificatePEM, KeyPEM: keyPEM}, err
}

// ParseCertificate returns the pair as a TLS certificate with Leaf set.
func (p KeyPair) ParseCertificate() (tls.Certificate, error) {
	if _, err := parseCertificates(p.CertificatePEM); err != nil {
		return tls.Certificate{}, fmt.Errorf("in the certificate file, %w", err)
	}
	return tls.X509KeyPair(repairPEM(p.CertificatePEM), repairPEM(p.KeyPEM))
}

// WriteFiles writes the pair, the key with mode 0600. If either file exists, it
// fails and changes nothing.
func (p KeyPair) WriteFiles(certificatePath, keyPath string) error {
	if err := textfile.WriteNewFile(keyPath, p.KeyPEM, 0o600); err != nil {
		return err
	}
	if err := textfile.WriteNewFile(certificatePath, p.CertificatePEM, 0o644); err != nil {
		return errors.Join(err, os.Remove(keyPath))
	}
	return nil
}

// LoadCertificate reads a certificate file and its key file as a TLS certificate with Leaf set.
func LoadCertificate(certificatePath, keyPath string) (tls.Certificate, error) {
	keyPair, err := ReadKeyPair(certificatePath, keyPath)
	if err != nil {
		return tls.Certificate{}, err
	}
	return keyPair.ParseCertificate()
}
