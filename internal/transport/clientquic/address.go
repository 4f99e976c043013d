package clientquic

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/net/idna"
)

// zoneSeparator matches an IPv6 literal up to its zone, which a URL must introduce with "%25".
var zoneSeparator = regexp.MustCompile(`^(\w+://\[[^\]%]*)%(?:25)?([^\]])`)

// ParseAddress validates a relay address: HOST[:PORT] or moql://HOST[:PORT] for raw
// QUIC, or https://HOST[:PORT]/PATH?jwt=TOKEN for WebTransport. The result has a
// port. No error contains the token.
func ParseAddress(address string) (*url.URL, error) {
	address = strings.TrimSpace(address)
	withoutQuery, _, _ := strings.Cut(address, "?")
	newError := func(problem string) error { return fmt.Errorf("invalid relay address %q: %s", withoutQuery, problem) }
	if !strings.Contains(address, "://") {
		address = "moql://" + address
	}
	target, err := url.Parse(zoneSeparator.ReplaceAllString(address, "$1%25$2"))
	if err != nil || !hasValidHost(target) || target.Scheme != "moql" && target.Scheme != "https" {
		return nil, newError("expected HOST:PORT, moql://HOST:PORT or https://HOST:PORT/PATH?jwt=TOKEN, with an IPv6 address in brackets")
	}
	if target.Scheme == "moql" && (strings.Trim(target.Path, "/") != "" || target.RawQuery != "") {
		return nil, newError("raw QUIC carries no path or token, use https://")
	}
	port, err := strconv.ParseUint(cmp.Or(target.Port(), "443"), 10, 16)
	if err != nil || port == 0 {
		return nil, newError("expected a port from 1 to 65535")
	}
	host := target.Hostname()
	if encoded, err := idna.Lookup.ToASCII(host); err == nil { // It rejects IPv6 addresses and underscores, which need no encoding.
		host = encoded
	}
	target.Host = net.JoinHostPort(host, strconv.FormatUint(port, 10))
	return target, nil
}

func hasValidHost(target *url.URL) bool {
	return target.Hostname() != "" && strings.Contains(target.Hostname(), ":") == strings.HasPrefix(target.Host, "[")
}
