package admin

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"

	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/textfile"
)

// CredentialFlags is the part of a kong command that authenticates it to admin servers.
type CredentialFlags struct {
	TokenFile string `name:"admin-token-file" env:"RELAYMESH_ADMIN_TOKEN_FILE" group:"Admin credentials" placeholder:"FILE" help:"File whose first token is sent to the admin servers."`
	CA        string `name:"admin-ca" env:"RELAYMESH_ADMIN_CA" group:"Admin credentials" placeholder:"FILE" help:"The mesh CA. With it, a HOST:PORT means HTTPS, for relays with admin-tls."`
	Cert      string `name:"admin-cert" env:"RELAYMESH_ADMIN_CERT" group:"Admin credentials" placeholder:"FILE" help:"Certificate from 'relaymesh cert admin'."`
	Key       string `name:"admin-key" env:"RELAYMESH_ADMIN_KEY" group:"Admin credentials" placeholder:"FILE" help:"Private key of --admin-cert."`
}

// connector is how a Client reaches admin servers.
type connector struct {
	client        *http.Client
	tlsConfig     *tls.Config
	scheme, token string
}

func newConnector(token string) *connector {
	httpTransport := http.DefaultTransport.(*http.Transport).Clone()
	httpTransport.TLSClientConfig = &tls.Config{MinVersion: tls.VersionTLS12}
	return &connector{client: &http.Client{Transport: httpTransport}, tlsConfig: httpTransport.TLSClientConfig, scheme: "http", token: token}
}

type connectorKey struct{}

func getConnector(ctx context.Context) *connector {
	if found, isSet := ctx.Value(connectorKey{}).(*connector); isSet {
		return found
	}
	return &connector{client: http.DefaultClient, scheme: "http"}
}

// AttachCredentials returns a context under which every Client uses the credentials.
func (f CredentialFlags) AttachCredentials(ctx context.Context) (context.Context, error) {
	attached := newConnector("")
	if f.TokenFile != "" {
		tokens, err := auth.LoadAdminTokens(f.TokenFile)
		if err != nil {
			return nil, fmt.Errorf("--admin-token-file: %w", err)
		}
		attached.token = tokens[0]
	}
	if f.CA != "" {
		content, err := textfile.ReadFile(f.CA)
		var roots *x509.CertPool
		if err == nil {
			roots, err = identity.ParseAuthorities(content)
		}
		if err != nil {
			return nil, fmt.Errorf("--admin-ca: %w", err)
		}
		attached.trustRelays(roots)
	}
	if (f.Cert == "") != (f.Key == "") {
		return nil, errors.New("--admin-cert and --admin-key must be given together")
	} else if f.Cert != "" {
		certificate, err := identity.LoadCertificate(f.Cert, f.Key)
		if err != nil {
			return nil, fmt.Errorf("--admin-cert, --admin-key: %w", err)
		}
		attached.tlsConfig.Certificates = []tls.Certificate{certificate}
	}
	return context.WithValue(ctx, connectorKey{}, attached), nil
}

// trustRelays accepts any relay of roots, as peers do. A crawl finds relays by addresses that their certificates do not list.
func (c *connector) trustRelays(roots *x509.CertPool) {
	c.scheme, c.tlsConfig.InsecureSkipVerify = "https", true // VerifyConnection replaces the default check.
	c.tlsConfig.VerifyConnection = func(state tls.ConnectionState) error {
		options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool()}
		for _, intermediate := range state.PeerCertificates[1:] {
			options.Intermediates.AddCert(intermediate)
		}
		if _, err := state.PeerCertificates[0].Verify(options); err != nil {
			return err
		}
		_, err := identity.ParseRelayName(state.PeerCertificates[0])
		return err
	}
}
