package auth

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/identity"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// Every error of an Authenticator wraps one of these.
var (
	// ErrUnauthenticated means that credentials are missing or invalid (HTTP 401).
	ErrUnauthenticated = errors.New("unauthenticated")
	// ErrForbidden means that the credentials grant nothing under the path (HTTP 403).
	ErrForbidden = errors.New("forbidden")
)

// Policy is an Authenticator's configuration. The zero value refuses every client
// that has no certificate.
type Policy struct {
	// Keys verify tokens.
	Keys         KeySet
	TokenParties TokenParties
	// OnUnknownKey, if set, says that Keys follow a URL. It is called with the key ID of a token that none of them has signed, and must not block.
	OnUnknownKey func(keyID string)
	// AnonymousPut and AnonymousGet are the prefixes granted without credentials.
	AnonymousPut, AnonymousGet []string
	// DeniedSubjects are the names of client certificates, and the sub claims of tokens, that are refused. They are sorted.
	DeniedSubjects []string
	// IsDev grants everything to a client without credentials. Tokens are still
	// verified if Keys is not empty, or with HasKeySetting; other credentials are ignored.
	IsDev, HasKeySetting bool
}

// Authenticator derives grants from credentials. Invalid credentials are refused,
// never treated as absent. It is safe for concurrent use.
type Authenticator struct {
	credentials *identity.Store
	policy      atomic.Pointer[Policy]
}

// NewAuthenticator returns an Authenticator that verifies client certificates
// against the CA in credentials.
func NewAuthenticator(policy Policy, credentials *identity.Store) *Authenticator {
	authenticator := &Authenticator{credentials: credentials}
	authenticator.ReplacePolicy(policy)
	return authenticator
}

// ReplacePolicy applies policy to later sessions and to CheckGrant. It must also be called after the CA has changed.
func (a *Authenticator) ReplacePolicy(policy Policy) { a.policy.Store(&policy) }

// grantSource is what a client has presented, and what has accepted it.
type grantSource struct {
	root, token string
	chain       []*x509.Certificate
	policy      *Policy
	key         *Key // The member of policy.Keys that has signed token.
	expiry      *grantExpiry
}

// AuthenticateURL returns the grant of a WebTransport or WebSocket session, given
// its URL's path and jwt parameter, which is empty if absent.
func (a *Authenticator) AuthenticateURL(path, token string) (Grant, error) {
	if strings.Contains(path, "jwt=eyJ") { // Each JWT begins with eyJ. Errors and logs have the path.
		return Grant{}, fmt.Errorf("%w: the URL path contains a token, expected it in the query, as in /PATH?jwt=TOKEN", ErrUnauthenticated)
	}
	root := v1.NormalizePath(path)
	if err := v1.CheckPath(root); err != nil {
		return Grant{}, fmt.Errorf("%w: URL path: %w", ErrForbidden, err)
	}
	return a.authenticateSource(grantSource{root: root, token: token})
}

// AuthenticateCertificate returns the grant of a raw QUIC session, given the
// unverified chain that the client presented, which may be empty.
func (a *Authenticator) AuthenticateCertificate(chain []*x509.Certificate) (Grant, error) {
	return a.authenticateSource(grantSource{chain: chain})
}

// CheckGrant returns an error if the credentials of grant, a result of a, would no longer obtain all of it.
// Otherwise it updates GetCurrentExpiry.
func (a *Authenticator) CheckGrant(grant Grant) error {
	source, policy := grant.source.getCurrentSource(), a.policy.Load()
	if source.policy == policy {
		return nil
	}
	// An unchanged key spares one signature verification per session.
	isSigningKey := func(key Key) bool { return key.KeyID == source.key.KeyID && reflect.DeepEqual(&key, source.key) }
	if source.key != nil && slices.ContainsFunc(policy.Keys, isSigningKey) && reflect.DeepEqual(policy.TokenParties, source.policy.TokenParties) {
		return policy.checkSubject(grant.Subject)
	}
	current, err := a.authenticateSource(*source)
	if err == nil && !current.coversGrant(grant) {
		err = fmt.Errorf("%w: the relay now grants less than when the session began", ErrForbidden)
	} else if err == nil && source.key == nil { // Only a certificate's expiry depends on the relay.
		source.expiry.setTime(current.Expiry)
	}
	return err
}

func (a *Authenticator) authenticateSource(source grantSource) (grant Grant, err error) {
	policy := a.policy.Load()
	switch {
	case source.token != "" && (!policy.IsDev || policy.HasKeySetting || len(policy.Keys) > 0):
		grant, source.key, err = policy.grantToken(source.root, source.token)
	case len(source.chain) > 0 && !policy.IsDev:
		grant, err = a.grantCertificate(source.chain)
	default:
		grant, err = policy.grantAnonymous(source.root)
	}
	if err = cmp.Or(err, policy.checkSubject(grant.Subject)); err != nil {
		return Grant{}, err
	}
	source.policy, source.expiry, grant.source = policy, &grantExpiry{time: grant.Expiry}, &source
	return grant, nil
}

func (p *Policy) checkSubject(subject string) error {
	if _, isDenied := slices.BinarySearch(p.DeniedSubjects, subject); isDenied {
		return fmt.Errorf("%w: client %q is listed in deny-client", ErrUnauthenticated, subject)
	}
	return nil
}

func (p *Policy) grantToken(root, token string) (Grant, *Key, error) {
	grant, key, err := p.Keys.verifyToken(token, p.TokenParties, time.Now())
	if unsigned, isUnsigned := errors.AsType[signatureError](err); isUnsigned && p.OnUnknownKey != nil {
		p.OnUnknownKey(unsigned.keyID)
	}
	if err != nil {
		return Grant{}, nil, fmt.Errorf("%w: %w", ErrUnauthenticated, err)
	}
	if grant = grant.moveRoot(root); grant.isEmpty() {
		return Grant{}, nil, fmt.Errorf("%w: the token grants nothing under the URL path %q", ErrForbidden, "/"+root)
	}
	return grant, key, nil
}

func (a *Authenticator) grantCertificate(chain []*x509.Certificate) (Grant, error) {
	client, expiry, err := a.credentials.GetCredentials().VerifyClient(chain)
	if err != nil {
		return Grant{}, fmt.Errorf("%w: %w", ErrUnauthenticated, err)
	}
	grant := NewGrant(client.Grant.Root, client.Grant.Put, client.Grant.Get)
	if grant.isEmpty() {
		return Grant{}, fmt.Errorf("%w: the certificate of client %q grants nothing", ErrForbidden, client.Name)
	}
	grant.Subject, grant.Expiry = client.Name, expiry
	return grant, nil
}

func (p *Policy) grantAnonymous(root string) (Grant, error) {
	if p.IsDev {
		return NewGrant(root, []string{""}, []string{""}), nil
	}
	grant := NewGrant("", p.AnonymousPut, p.AnonymousGet).moveRoot(root)
	if grant.isEmpty() {
		return Grant{}, fmt.Errorf("%w: path %q allows no anonymous access, expected a token in the URL parameter jwt or, over raw QUIC, a client certificate",
			ErrUnauthenticated, "/"+root)
	}
	return grant, nil
}
