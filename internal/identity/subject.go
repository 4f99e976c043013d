package identity

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"strings"
)

// A certificate states its holder's role in one URI subject alternative name:
//
//	relaymesh://relay/NAME
//	relaymesh://client/NAME?root=ROOT&put=PREFIX&get=PREFIX
//
// Other TLS implementations ignore it, and any X.509 tool can issue it.
const (
	subjectScheme = "relaymesh"
	roleRelay     = "relay"
	roleClient    = "client"
)

// Grant is what a client certificate allows. The fields mean what the token
// claims of the same names mean: Put and Get are prefixes below Root that the
// client may publish and subscribe to. The prefix "" allows all of Root, and an
// empty list allows nothing.
type Grant struct {
	Root string
	Put  []string
	Get  []string
}

// Client is the holder of a verified client certificate.
type Client struct {
	Name  string
	Grant Grant
}

func buildRelayURI(name string) *url.URL {
	return &url.URL{Scheme: subjectScheme, Host: roleRelay, Path: "/" + name}
}

func buildClientURI(client Client) *url.URL {
	query := url.Values{"root": {client.Grant.Root}, "put": client.Grant.Put, "get": client.Grant.Get}
	return &url.URL{Scheme: subjectScheme, Host: roleClient, Path: "/" + client.Name, RawQuery: query.Encode()}
}

// parseSubject returns the name and parameters of certificate's only relaymesh
// URI, which must state expectedRole.
func parseSubject(certificate *x509.Certificate, expectedRole string) (string, url.Values, error) {
	var subjects []*url.URL
	for _, uri := range certificate.URIs {
		if uri.Scheme == subjectScheme {
			subjects = append(subjects, uri)
		}
	}
	if len(subjects) != 1 || subjects[0].Host != expectedRole {
		return "", nil, fmt.Errorf("certificate %q is not a %s certificate: expected exactly one URI %s://%[2]s/NAME, as `relaymesh cert %[2]s` issues",
			certificate.Subject.CommonName, expectedRole, subjectScheme)
	}
	name := strings.TrimPrefix(subjects[0].Path, "/")
	if err := ValidateName(name); err != nil {
		return "", nil, fmt.Errorf("%s certificate: %w", expectedRole, err)
	}
	parameters, err := url.ParseQuery(subjects[0].RawQuery)
	if err != nil {
		return "", nil, fmt.Errorf("%s certificate %q: %w", expectedRole, name, err)
	}
	return name, parameters, nil
}

// parseClient refuses an unknown parameter, since a misspelled root would widen the grant. It verifies nothing.
func parseClient(certificate *x509.Certificate) (Client, error) {
	name, parameters, err := parseSubject(certificate, roleClient)
	if err != nil {
		return Client{}, err
	}
	for key, values := range parameters {
		if key != "put" && key != "get" && (key != "root" || len(values) > 1) {
			return Client{}, fmt.Errorf("client certificate %q has the URI parameter %.64q, expected only put, get and one root", name, key)
		}
	}
	return Client{Name: name, Grant: Grant{Root: parameters.Get("root"), Put: parameters["put"], Get: parameters["get"]}}, nil
}

// ParseRelayName returns the name in a relay certificate. It verifies nothing.
func ParseRelayName(certificate *x509.Certificate) (string, error) {
	name, _, err := parseSubject(certificate, roleRelay)
	return name, err
}
