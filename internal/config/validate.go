package config

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"net/url"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

// keyError reports an invalid or missing setting.
type keyError struct {
	key string
	err error
}

func (e keyError) Error() string { return e.key + ": " + e.err.Error() }

func (e keyError) Unwrap() error { return e.err }

// findKeyErrors checks that credential files are readable, and does not parse them.
func (s *Settings) findKeyErrors() []keyError {
	var errs []keyError
	recordError := func(key string, err error) {
		if err != nil {
			errs = append(errs, keyError{key, err})
		}
	}
	if s.Name == "" {
		recordError("name", errors.New("is required; set --name to a name that is unique in the mesh"))
	} else {
		recordError("name", identity.ValidateName(s.Name))
	}
	if s.Protocol != ProtocolV1 && s.Protocol != ProtocolV2 {
		recordError("protocol", fmt.Errorf("expected v1 or v2, got %q", s.Protocol))
	}
	recordError("listen", s.validateAddress(s.Listen))
	recordError("peer-listen", s.validateAddress(s.PeerListen))
	recordError("admin-listen", s.validateAddress(s.AdminListen))
	recordError("peer-listen", s.validateSeparatePort(s.PeerListen))
	recordError("admin-listen", s.validateSeparatePort(s.AdminListen))
	recordError("public-address", validatePublicAddress(s.PublicAddress))
	s.validateLists(recordError)
	s.validateSources(recordError)
	for _, name := range s.ExternalPeers {
		recordError("external-peer", identity.ValidateName(name))
	}

	s.validatePolicy(recordError)
	recordError(s.validateCredentialKeys())
	for _, file := range s.listFilePaths() {
		_, err := os.ReadFile(*file.path)
		recordError(file.key, err)
	}
	for field, value := range reflect.ValueOf(s.Limits).Fields() {
		if value.Int() < 0 || value.Int() == 0 && field.Name != "MaxCacheMiB" && field.Name != "MaxMemoryMiB" {
			recordError(field.Tag.Get("toml"), fmt.Errorf("expected a positive integer, got %d", value.Int()))
		}
	}
	recordError("max-broadcasts", validateMaximum(s.MaxBroadcasts, claims.MaxPublications))
	recordError("max-memory-mib", validateMaximum(s.MaxMemoryMiB, math.MaxInt64>>20))
	recordError("max-cache-mib", validateMaximum(s.MaxCacheMiB, math.MaxInt64>>20))
	return errs
}

func validateMaximum(value int, maximum int64) error {
	if int64(value) > maximum {
		return fmt.Errorf("expected at most %d, got %d", maximum, value)
	}
	return nil
}

// validateCredentialKeys returns the first credential key that is missing, with its error.
func (s *Settings) validateCredentialKeys() (key string, err error) {
	var missing []string
	for key, path := range map[string]string{"tls-ca": s.TLSCA, "tls-cert": s.TLSCert, "tls-key": s.TLSKey} {
		if path == "" {
			missing = append(missing, key)
		}
	}
	slices.Sort(missing)
	switch {
	case len(missing) > 0 && !s.Dev:
		return strings.Join(missing, ", "), errors.New("missing; create the mesh CA and this relay's certificate with " +
			"`relaymesh cert` (see `relaymesh cert --help`), or use --dev for a mesh on loopback")
	case len(missing) == 1 || len(missing) == 2:
		return strings.Join(missing, ", "), errors.New("missing; tls-ca, tls-cert and tls-key must be set together")
	case s.AdminTLS && len(missing) > 0:
		return "admin-tls", errors.New("requires tls-ca, tls-cert and tls-key")
	case s.PublicCert != "" && s.PublicKey == "":
		return "public-cert", errors.New("requires public-key")
	case s.PublicKey != "" && s.PublicCert == "":
		return "public-key", errors.New("requires public-cert")
	}
	return "", nil
}

func (s *Settings) validateAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil || strings.ContainsAny(host, " \t/") {
		return fmt.Errorf("expected HOST:PORT, got %q", address)
	}
	if _, err := strconv.ParseUint(port, 10, 16); err != nil {
		return fmt.Errorf("expected a port from 0 to 65535 in %q", address)
	}
	if s.Dev && !IsLoopbackHost(host) {
		return fmt.Errorf("%q is not a loopback address, which --dev requires; use 127.0.0.1, [::1] or localhost", address)
	}
	return nil
}

// validateSeparatePort returns an error if address cannot be bound beside Listen, which takes its port in both UDP and TCP.
func (s *Settings) validateSeparatePort(address string) error {
	host, port, _ := net.SplitHostPort(address) // validateAddress reports the errors.
	listenHost, listenPort, _ := net.SplitHostPort(s.Listen)
	isWildcard := func(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }
	if port == listenPort && strings.TrimLeft(port, "0") != "" && (host == listenHost || isWildcard(host) || isWildcard(listenHost)) {
		return fmt.Errorf("%q overlaps listen %q, expected another port", address, s.Listen)
	}
	return nil
}

func (s *Settings) validatePeerAddress(address string, precedingPeers []string) error {
	if err := s.validateAddress(address); err != nil {
		return err
	}
	if host, port, _ := net.SplitHostPort(address); host == "" || strings.TrimLeft(port, "0") == "" {
		return fmt.Errorf("expected a host and a non-zero port in %q", address)
	}
	if slices.Contains(precedingPeers, address) {
		return fmt.Errorf("%q is listed twice", address)
	}
	return nil
}

// IsLoopbackHost reports whether host is "localhost" or a loopback IP address. It resolves no name.
func IsLoopbackHost(host string) bool {
	address, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && address.IsLoopback()
}

// validatePublicAddress accepts "", and the authority of a URL with a specific host and port.
func validatePublicAddress(address string) error {
	if address == "" {
		return nil
	}
	if parsed, err := url.Parse("//" + address); err == nil && parsed.Host == address && len(address) <= control.MaxAddressBytes {
		host, portText, _ := net.SplitHostPort(address)
		if port, err := strconv.ParseUint(portText, 10, 16); err == nil && port != 0 && host != "" && !net.ParseIP(host).IsUnspecified() {
			return nil
		}
	}
	return fmt.Errorf("expected the HOST:PORT that clients dial, such as fra-1.example.net:4443, got %q", address)
}
