package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

var (
	testSecret = []byte(strings.Repeat("s", minSecretBytes))
	testKeys   = KeySet{buildKey("", "", testSecret)}
)

func buildKey(keyID, algorithm string, secret []byte) Key {
	return Key{JSONWebKey: jose.JSONWebKey{KeyID: keyID, Algorithm: algorithm, Key: secret}}
}

// signClaims builds an HS256 token without the library under test.
func signClaims(secret []byte, header, claims string) string {
	encode := base64.RawURLEncoding.EncodeToString
	content := encode([]byte(header)) + "." + encode([]byte(claims))
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte(content))
	return content + "." + encode(mac.Sum(nil))
}

func buildToken(claims string) string { return signClaims(testSecret, `{"alg":"HS256"}`, claims) }

func TestTokenGrantIsRestrictedToTheURLPath(t *testing.T) {
	authenticator := NewAuthenticator(Policy{Keys: testKeys, AnonymousGet: []string{""}}, nil)
	const roomClaims = `{"root":"/rooms//a/","put":"alice","get":["","bob"]}`
	for _, testCase := range []struct {
		claims, path string
		expected     Grant
		expectedErr  error
	}{
		{roomClaims, "/rooms/a", Grant{Root: "rooms/a", Put: []string{"alice"}, Get: []string{""}}, nil},
		{roomClaims, "/", Grant{Put: []string{"rooms/a/alice"}, Get: []string{"rooms/a"}}, nil},
		{roomClaims, "/rooms/a/alice/camera/", Grant{Root: "rooms/a/alice/camera", Put: []string{""}, Get: []string{""}}, nil},
		{roomClaims, "/rooms/a/alice2", Grant{Root: "rooms/a/alice2", Get: []string{""}}, nil},
		{roomClaims, "/rooms/a/../b", Grant{Root: "rooms/a/../b", Get: []string{""}}, nil},
		{roomClaims, "/rooms/ab", Grant{}, ErrForbidden},
		{roomClaims, "/rooms/a/" + strings.Repeat("x/", 40), Grant{}, ErrForbidden},
		{`{"put":"","get":null}`, "/", Grant{Put: []string{""}}, nil},
		{`{"root":"rooms"}`, "/rooms", Grant{}, ErrForbidden},
		{`{"put":[],"get":[]}`, "/", Grant{}, ErrForbidden},
		{`{"put":[null]}`, "/", Grant{}, ErrUnauthenticated},
		{`{"put":true}`, "/", Grant{}, ErrUnauthenticated},
		{`{"put":"","exp":0}`, "/", Grant{}, ErrUnauthenticated},
		{`{"put":"","exp":"tomorrow"}`, "/", Grant{}, ErrUnauthenticated},
		{fmt.Sprintf(`{"put":"","exp":%d}`, time.Now().Unix()), "/", Grant{}, ErrUnauthenticated},
		{`{"put":"","nbf":4102444800}`, "/", Grant{}, ErrUnauthenticated},
		{`{"put":"","sub":"alice","exp":4102444800}`, "/", Grant{Subject: "alice", Put: []string{""}, Expiry: time.Unix(4102444800, 0)}, nil},
	} {
		actual, err := authenticator.AuthenticateURL(testCase.path, buildToken(testCase.claims))
		assert.ErrorIs(t, err, testCase.expectedErr, "%s at %s", testCase.claims, testCase.path)
		actual.source = nil
		assert.Equal(t, testCase.expected, actual, "%s at %s", testCase.claims, testCase.path)
	}
}

func TestAnonymousClientGetsOnlyConfiguredPrefixes(t *testing.T) {
	authenticator := NewAuthenticator(Policy{}, nil)
	_, err := authenticator.AuthenticateURL("/", "")
	require.ErrorIs(t, err, ErrUnauthenticated)
	_, err = authenticator.AuthenticateCertificate(nil)
	require.ErrorIs(t, err, ErrUnauthenticated)

	authenticator.ReplacePolicy(Policy{AnonymousGet: []string{"/public/"}, AnonymousPut: []string{"public/uploads"}})
	grant, err := authenticator.AuthenticateURL("/public", "")
	require.NoError(t, err)
	assert.EqualExportedValues(t, Grant{Root: "public", Put: []string{"uploads"}, Get: []string{""}}, grant)
	grant, err = authenticator.AuthenticateCertificate(nil)
	require.NoError(t, err)
	assert.EqualExportedValues(t, Grant{Put: []string{"public/uploads"}, Get: []string{"public"}}, grant)
	_, err = authenticator.AuthenticateURL("/publication", "")
	require.ErrorIs(t, err, ErrUnauthenticated)
}

func TestDevGrantsEverythingButVerifiesTokensOnceItHasKeys(t *testing.T) {
	authenticator := NewAuthenticator(Policy{IsDev: true}, nil)
	grant, err := authenticator.AuthenticateURL("/demo", "ignored")
	require.NoError(t, err)
	assert.EqualExportedValues(t, Grant{Root: "demo", Put: []string{""}, Get: []string{""}}, grant)

	authenticator.ReplacePolicy(Policy{IsDev: true, Keys: testKeys})
	_, err = authenticator.AuthenticateURL("/demo", "invalid")
	require.ErrorIs(t, err, ErrUnauthenticated)
}

func TestGrantMatchesWholeSegments(t *testing.T) {
	grant := NewGrant("root", []string{"a/b/c", "a/b-2", "a/b/"}, []string{"x/1", "x/2", "y"})
	assert.Equal(t, []string{"a/b", "a/b-2"}, grant.Put)
	for path, expected := range map[string]bool{"a/b": true, "a/b/d": true, "a/bc": false, "a": false, "": false, "y": false} {
		assert.Equal(t, expected, grant.AllowsPut([]byte(path)), path)
	}
	assert.True(t, grant.AllowsGet("y/z"))
	assert.False(t, grant.AllowsGet("a/b"))
	for prefix, expected := range map[string][]string{"": {"x/1", "x/2", "y"}, "x": {"x/1", "x/2"}, "y/z": {"y/z"}, "x/10": nil} {
		assert.Equal(t, expected, grant.IntersectGet(prefix), prefix)
	}
}

func TestTokenInThePathIsRefusedAndNotRepeated(t *testing.T) {
	token := signClaims(testSecret, `{"alg":"HS256"}`, `{"get":""}`)
	for _, policy := range []Policy{{Keys: testKeys}, {AnonymousGet: []string{""}}} {
		for _, path := range []string{"/room&jwt=" + token, "/room?jwt=" + token} {
			_, err := NewAuthenticator(policy, nil).AuthenticateURL(path, "")
			require.ErrorContains(t, err, "the URL path contains a token")
			assert.NotContains(t, err.Error(), token)
		}
	}
}

func TestRedactTokenRemovesATruncatedToken(t *testing.T) {
	grant := Grant{source: &grantSource{token: "eyJhbGciOiJFUzI1NiJ9.eyJzdWIiOiJib2IifQ.c2lnbmF0dXJlLW9mLWJvYg"}}
	assert.Equal(t, "cannot reach /?jwt=[token]", grant.RedactToken("cannot reach /?jwt="+grant.source.token[:45]))
	assert.Equal(t, "done", grant.RedactToken("done"))
}

func TestDeniedSubjectIsUnauthenticated(t *testing.T) {
	_, err := NewAuthenticator(Policy{Keys: testKeys, DeniedSubjects: []string{"mallory"}}, nil).AuthenticateURL("/", buildToken(`{"sub":"mallory","get":""}`))
	require.ErrorIs(t, err, ErrUnauthenticated)
}

// `moq auth` 0.14 means one exact name, and later versions a prefix. Their tokens have the same bytes.
func TestTokenForAnExactNameGrantsNothingUnderIt(t *testing.T) {
	grant, err := NewAuthenticator(Policy{Keys: testKeys}, nil).AuthenticateURL("/", buildToken(`{"publish":["a"]}`))
	require.NoError(t, err)
	if grant.AllowsPut([]byte("a/b")) {
		err = errors.New(`the token for "a" grants "a/b"`)
	}
	testsupport.ExpectFailure(t, err)
}

func TestDevelopmentRelayRefusesTokensAfterItsLastKeyIsRevoked(t *testing.T) {
	_, err := NewAuthenticator(Policy{IsDev: true, HasKeySetting: true}, nil).AuthenticateURL("/", buildToken(`{"get":""}`))
	require.ErrorIs(t, err, ErrUnauthenticated)
}
