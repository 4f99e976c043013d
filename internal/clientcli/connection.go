// Package clientcli implements the publish, watch and subscribe commands on package client.
package clientcli

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/textfile"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
)

// ConnectionFlags select a relay and the credentials for it.
type ConnectionFlags struct {
	Relay []string `default:"127.0.0.1:4443" sep:"none" env:"RELAYMESH_RELAY" placeholder:"ADDRESS" help:"HOST:PORT for QUIC, or https://HOST:PORT/PATH for WebTransport (default 127.0.0.1:4443). Repeat it for fallbacks."`
	CA    string   `name:"ca" placeholder:"FILE" xor:"trust" help:"Certificate authority that verifies the relay (default: those of the system)."`
	Cert  string   `placeholder:"FILE" and:"certificate" help:"Client certificate."`
	Key   string   `placeholder:"FILE" and:"certificate" help:"Key of the client certificate."`
	Token string   `env:"RELAYMESH_TOKEN" placeholder:"JWT" help:"Access token. It requires an https:// address."`
	Dev   bool     `xor:"trust" help:"Do not verify the relay. Loopback addresses only."`
}

// RunClient connects, calls run and closes the connection. The cancellation of ctx is not an error, unless run says otherwise.
func (f ConnectionFlags) RunClient(ctx context.Context, run func(mesh *client.Client) error) error {
	logger := slog.New(slog.NewTextHandler(os.Stderr, nil))
	getTLS, err := f.newTLSLoader(logger)
	if err != nil {
		return err
	}
	mesh, err := client.Dial(ctx, f.Relay[0], client.Options{
		GetTLS:            getTLS,
		Token:             strings.TrimSpace(f.Token),
		FallbackAddresses: f.Relay[1:],
		Logger:            logger,
	})
	if err == nil {
		defer mesh.Close()
		err = run(mesh)
	}
	if _, isUndelivered := errors.AsType[publishError](err); ctx.Err() != nil && !isUndelivered {
		return nil
	}
	return f.addRemedy(err)
}

// addRemedy appends to err the flag or command that corrects it, if one is known.
func (f ConnectionFlags) addRemedy(err error) error {
	if mismatch, isMismatch := errors.AsType[x509.HostnameError](err); isMismatch {
		return fmt.Errorf("%w: use a host name of the certificate in --relay, or issue one with `relaymesh cert relay NAME --host %s`", err, mismatch.Host)
	}
	if _, isUnverified := errors.AsType[*tls.CertificateVerificationError](err); isUnverified {
		return fmt.Errorf("%w: pass the mesh's CA with --ca, or --dev for a relay that runs with --dev", err)
	}
	if errors.Is(err, client.ErrUnauthorized) && f.Cert != "" && f.Token == "" && strings.HasPrefix(f.Relay[0], "https://") {
		return fmt.Errorf("%w: --cert applies only to raw QUIC, so give --relay as HOST:PORT", err)
	}
	return err
}

func (f ConnectionFlags) validateAddresses() error {
	if len(f.Relay) == 0 {
		return errors.New("--relay is empty")
	}
	for _, address := range f.Relay {
		target, err := clientquic.ParseAddress(address)
		if err != nil {
			return err
		}
		if f.Dev && !config.IsLoopbackHost(strings.TrimSuffix(target.Hostname(), ".")) {
			return fmt.Errorf("--dev accepts only loopback addresses, not %q: verify the relay with --ca", target.Host)
		}
	}
	return nil
}

// newTLSLoader returns a function that reads the credential files again. While they are
// invalid, as between the renewals of a certificate and its key, it returns the last valid ones.
func (f ConnectionFlags) newTLSLoader(logger *slog.Logger) (func() *tls.Config, error) {
	current, err := f.loadTLSConfig()
	var mutex sync.Mutex
	var hasFailed bool
	return func() *tls.Config {
		mutex.Lock()
		defer mutex.Unlock()
		if slices.ContainsFunc([]string{f.CA, f.Cert, f.Key}, isSpecialFile) {
			return current
		}
		renewed, err := f.loadTLSConfig()
		if err == nil {
			current = renewed
		} else if !hasFailed {
			logger.Warn("reloading the credentials failed, so the previous ones stay in use", "error", err)
		}
		hasFailed = err != nil
		return current
	}, err
}

// isSpecialFile reports whether path is a pipe or a device, which can be read only once.
func isSpecialFile(path string) bool {
	info, err := os.Stat(path)
	return err == nil && !info.Mode().IsRegular()
}

func (f ConnectionFlags) loadTLSConfig() (*tls.Config, error) {
	if err := f.validateAddresses(); err != nil {
		return nil, err
	}
	tlsConfig := &tls.Config{InsecureSkipVerify: f.Dev}
	if f.CA != "" {
		authorityPEM, err := textfile.ReadFile(f.CA)
		if err != nil {
			return nil, fmt.Errorf("--ca: %w", err)
		}
		if tlsConfig.RootCAs, err = identity.ParseAuthorities(authorityPEM); err != nil {
			return nil, fmt.Errorf("--ca: %s: %w", f.CA, err)
		}
	}
	if f.Cert != "" {
		certificate, err := identity.LoadCertificate(f.Cert, f.Key)
		if err != nil {
			return nil, fmt.Errorf("--cert and --key: %w", err)
		}
		tlsConfig.Certificates = []tls.Certificate{certificate}
	}
	return tlsConfig, nil
}
