//go:build linux

package runner

import (
	"crypto/tls"
	"crypto/x509"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/relaymesh/relaymesh/internal/identity"
)

const certificateLifetime = 30 * 24 * time.Hour

// issuer creates a run's credentials in a temporary directory.
type issuer struct {
	authority *identity.Authority
	directory string
	clientTLS *tls.Config // May publish and subscribe to every name.
}

// commonHostName is in every relay's certificate, so that one TLS configuration can dial them all.
const commonHostName = "relay.lab.test"

// loadAuthority reads the CA in directory, or creates one in memory if directory is empty.
func loadAuthority(directory string) (*identity.Authority, error) {
	if directory == "" {
		return identity.CreateAuthority(certificateLifetime)
	}
	return identity.LoadAuthority(directory)
}

func newIssuer(authorityDirectory, directory string) (*issuer, error) {
	authority, err := loadAuthority(authorityDirectory)
	if err != nil {
		return nil, err
	}
	client := identity.Client{Name: "lab", Grant: identity.Grant{Put: []string{""}, Get: []string{""}}}
	keyPair, err := authority.IssueClient(client, certificateLifetime)
	if err != nil {
		return nil, err
	}
	certificate, err := keyPair.ParseCertificate()
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority.KeyPair.CertificatePEM)
	created := &issuer{authority, directory, &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{certificate}}}
	return created, os.WriteFile(filepath.Join(directory, "ca.pem"), authority.KeyPair.CertificatePEM, 0o644)
}

func (i *issuer) issueRelay(name string, address netip.Addr) (identity.Files, error) {
	pathPrefix := filepath.Join(i.directory, name)
	files := identity.Files{CA: filepath.Join(i.directory, "ca.pem"), Certificate: pathPrefix + ".crt", Key: pathPrefix + ".key"}
	keyPair, err := i.authority.IssueRelay(name, []string{address.String(), commonHostName}, certificateLifetime)
	if err != nil {
		return files, err
	}
	return files, keyPair.WriteFiles(files.Certificate, files.Key)
}
