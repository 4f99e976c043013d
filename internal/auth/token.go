package auth

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// MaxTokenBytes limits the size of a token.
	MaxTokenBytes = 16 << 10
	// notBeforeLeeway tolerates an issuer whose clock is ahead. The exp claim has no leeway.
	notBeforeLeeway = time.Minute
)

// tokenTypes are the accepted typ headers, in lower case and without "application/". at+jwt is an access token of RFC 9068.
var tokenTypes = []string{"jwt", "at+jwt"}

type issuedClaims struct {
	Issuer   string           `json:"iss,omitempty"`
	Audience string           `json:"aud,omitempty"`
	Subject  string           `json:"sub,omitempty"`
	Root     string           `json:"root,omitempty"`
	Put      []string         `json:"put,omitempty"`
	Get      []string         `json:"get,omitempty"`
	Expiry   *jwt.NumericDate `json:"exp,omitempty"`
	IssuedAt *jwt.NumericDate `json:"iat,omitempty"`
}

// IssueToken returns a JWT that carries grant. key must be a secret or private key with an algorithm.
// It omits the claims iss and aud if issuer and audience are empty.
func IssueToken(key Key, grant Grant, issuer, audience string, now time.Time) (string, error) {
	if key.IsPublic() || key.Algorithm == "" {
		return "", fmt.Errorf("key %q cannot sign: expected a secret or private key with an alg member", key.KeyID)
	}
	if err := cmp.Or(grant.checkPaths(), key.checkScope(grant)); err != nil {
		return "", err
	}
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.SignatureAlgorithm(key.Algorithm), Key: key.JSONWebKey},
		(&jose.SignerOptions{}).WithType("JWT"))
	if err != nil {
		return "", err
	}
	return jwt.Signed(signer).Claims(issuedClaims{
		Issuer: issuer, Audience: audience, Subject: grant.Subject, Root: grant.Root, Put: grant.Put, Get: grant.Get,
		Expiry: jwt.NewNumericDate(grant.Expiry), IssuedAt: jwt.NewNumericDate(now),
	}).Serialize()
}

// ExtractToken returns the jwt parameter of a URL's query, or "" if the client has certainly presented no token.
func ExtractToken(rawQuery string) (string, error) {
	query, err := url.ParseQuery(rawQuery)
	token := query.Get("jwt")
	switch {
	case slices.ContainsFunc(query["jwt"], func(other string) bool { return other != token }):
		return "", fmt.Errorf("%w: the URL has %d parameters jwt, expected one", ErrUnauthenticated, len(query["jwt"]))
	case token == "" && err != nil: // ParseQuery omits a malformed parameter, which may be the token.
		return "", fmt.Errorf("%w: the URL's query is malformed: %w", ErrUnauthenticated, err)
	}
	return token, nil
}

// VerifyToken returns the grant that token carries, if one of the keys signed it
// for parties and it is valid at now. No error contains the token.
func (keys KeySet) VerifyToken(token string, parties TokenParties, now time.Time) (Grant, error) {
	grant, _, err := keys.verifyToken(token, parties, now)
	return grant, err
}

// verifyToken also returns the key that has signed token.
func (keys KeySet) verifyToken(token string, parties TokenParties, now time.Time) (Grant, *Key, error) {
	if len(token) > MaxTokenBytes {
		return Grant{}, nil, fmt.Errorf("the token has %d bytes, the limit is %d", len(token), MaxTokenBytes)
	}
	signed, err := jose.ParseSignedCompact(token, signatureAlgorithms)
	if err != nil {
		return Grant{}, nil, fmt.Errorf("the token is not a JWT signed with one of %v", signatureAlgorithms)
	}
	header := signed.Signatures[0].Header
	if err := checkTokenType(header); err != nil {
		return Grant{}, nil, err
	}
	signatureErr := fmt.Errorf("no token key has the ID %.64q and the algorithm %s", header.KeyID, header.Algorithm)
	var claimsErr error
	for index := range keys {
		key := &keys[index]
		hasOtherID := key.KeyID != "" && header.KeyID != "" && key.KeyID != header.KeyID
		if hasOtherID || key.Algorithm != "" && key.Algorithm != normalizeAlgorithm(header.Algorithm) {
			continue
		}
		payload, err := key.verifySignature(signed)
		if err != nil {
			signatureErr = errors.New("the token's signature is invalid")
			continue
		}
		grant, err := parseClaims(payload, parties, now)
		if claimsErr = cmp.Or(err, key.checkScope(grant)); claimsErr == nil {
			return grant, key, nil
		}
	}
	return Grant{}, nil, cmp.Or(claimsErr, error(signatureError{signatureErr, header.KeyID}))
}

// signatureError says that no key of a set has signed a token.
type signatureError struct {
	error
	keyID string
}

// checkTokenType refuses a JWT that was signed for another purpose (RFC 8725, 3.11).
func checkTokenType(header jose.Header) error {
	value, isPresent := header.ExtraHeaders[jose.HeaderType]
	tokenType := fmt.Sprint(value)
	if isPresent && !slices.Contains(tokenTypes, strings.TrimPrefix(strings.ToLower(tokenType), "application/")) {
		return fmt.Errorf("the token's typ is %.64q, expected JWT or at+jwt", tokenType)
	}
	return nil
}

// checkPaths returns an error if a prefix of g, joined with Root, is not a valid path.
func (g Grant) checkPaths() error {
	for _, prefixes := range [][]string{g.Put, g.Get} {
		for _, prefix := range prefixes {
			if err := v1.CheckPath(v1.JoinPath(g.Root, prefix)); err != nil {
				return err
			}
		}
	}
	return nil
}
