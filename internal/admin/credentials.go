package admin

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync/atomic"

	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/httpclient"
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
	httpTransport := httpclient.NewTransport()
	httpTransport.MaxIdleConns = 0 // No limit. A new connection to a name of several relays can reach another one.
	return &connector{client: &http.Client{Transport: httpTransport}, tlsConfig: httpTransport.TLSClientConfig, scheme: "http", token: token}
}

// connectorSource is the value of connectorKey. It is safe for concurrent use.
type connectorSource struct {
	current atomic.Pointer[connector]
	flags   CredentialFlags // Zero if the credentials are not those of files.
}

type connectorKey struct{}

func attachConnector(ctx context.Context, attached *connector, flags CredentialFlags) context.Context {
	source := &connectorSource{flags: flags}
	source.current.Store(attached)
	return context.WithValue(ctx, connectorKey{}, source)
}

var anonymousContext = attachConnector(context.Background(), newConnector(""), CredentialFlags{})

func getConnectorSource(ctx context.Context) *connectorSource {
	return cmp.Or(ctx.Value(connectorKey{}), anonymousContext.Value(connectorKey{})).(*connectorSource)
}

// sendWithCredentials reads the credential files again if the server refuses the credentials or has an unknown CA,
// and repeats request once: a long command outlasts a rotation. request has no body.
func (s *connectorSource) sendWithCredentials(request *http.Request) (*http.Response, error) {
	first := s.current.Load()
	response, err := first.sendWithToken(request)
	isRefused := errors.As(err, new(x509.UnknownAuthorityError)) || err == nil && response.StatusCode == http.StatusUnauthorized
	if !isRefused || !s.flags.canReload() {
		return response, err
	}
	next, loadErr := s.flags.loadConnector()
	if loadErr != nil {
		return response, err
	}
	if err == nil {
		response.Body.Close()
	}
	s.current.Swap(next).client.CloseIdleConnections()
	return next.sendWithToken(request)
}

func (c *connector) sendWithToken(request *http.Request) (*http.Response, error) {
	if c.token != "" {
		request = request.Clone(request.Context())
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	return c.client.Do(request)
}

// AttachCredentials returns a context under which every Client uses the credentials.
func (f CredentialFlags) AttachCredentials(ctx context.Context) (context.Context, error) {
	attached, err := f.loadConnector()
	if err != nil {
		return nil, err
	}
	return attachConnector(ctx, attached, f), nil
}

// canReload is false without files, and with a pipe, which has its content only once.
func (f CredentialFlags) canReload() bool {
	return f != CredentialFlags{} && !slices.ContainsFunc([]string{f.TokenFile, f.CA, f.Cert, f.Key}, func(path string) bool {
		info, err := os.Stat(path)
		return err == nil && !info.Mode().IsRegular()
	})
}

func (f CredentialFlags) loadConnector() (*connector, error) {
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
	return attached, nil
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
